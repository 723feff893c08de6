"""Calling a replica group through failovers and past paused replicas.

A paused replica looks like a slow one, so no time-out suits both. A call that is slow to answer is
therefore left open while the next replica is asked too, and the first answer wins: the hedged
requests of Dean and Barroso, "The Tail at Scale" (CACM 56, 2013).
Every call must be safe to repeat.
"""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Callable
from operator import methodcaller
from queue import Empty, Queue
from typing import Any, Generic, Self, TypeVar

import grpc

from tieline.client.endpoint import Endpoint
from tieline.client.errors import BadRequestError, MismatchError, TurnedAwayError, UnavailableError
from tieline.client.interrupts import interrupt_deferred
from tieline.client.protocol import mismatch
from tieline.common import changed

Stub = TypeVar("Stub")
Request = TypeVar("Request")
Response = TypeVar("Response")

# How long a replica may be silent before the next is asked as well.
HEDGE_S = 0.5
# How long a replica that said "unavailable" is left alone.
RETRY_S = 0.1
# How long one attempt stays open. It must outlast a gateway's wait for a job.
ATTEMPT_S = 20.0
# How often a distrusted replica's certificate is looked at. A revoked one could stall each look.
_LOOK_S = 5.0

DISTRUSTED = "its certificate is not one that we trust"
DISTRUSTS_US = "it seems to refuse our certificate, and its log says why"
# gRPC's TLS connector has no keys. It never gets them later, even if our files are sound.
_NO_HANDSHAKER = "cannot connect: Failed to create security handshaker."

_BY_GRPC = methodcaller("channels")

# Every replica would give the same answer.
_FINAL_CODES = {
    grpc.StatusCode.INVALID_ARGUMENT,
    grpc.StatusCode.NOT_FOUND,
    grpc.StatusCode.ALREADY_EXISTS,
    grpc.StatusCode.FAILED_PRECONDITION,
    grpc.StatusCode.PERMISSION_DENIED,
    grpc.StatusCode.UNAUTHENTICATED,
}


class Replicas(Generic[Stub]):
    """The replicas of one group. A call starts with whichever answered last. Safe for threads."""

    def __init__(
        self,
        endpoint: Endpoint,
        stub: Callable[[grpc.Channel], Stub],
        dial: Callable[[Endpoint], dict[str, grpc.Channel]] = _BY_GRPC,
    ) -> None:
        self._stub, self._dial = stub, dial
        self._reconnecting = threading.Lock()
        self._endpoint = endpoint
        self._shown: dict[str, str | None] = {}
        self._looked_at: dict[str, float] = {}
        self._keys: tuple[bytes, ...] = ()  # those that the channels have
        self._connect(endpoint, endpoint.credentials.read())
        self._preferred = next(iter(self._stubs))
        self.answered_at = -math.inf  # by time.monotonic()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for channel in self.channels.values():
            channel.close()

    def refresh(self, endpoint: Endpoint | None = None, linger_s: float = 0) -> bool:
        """Connects anew if the endpoint or its files have changed. Calls under way have `linger_s`
        to end, which this waits for, and otherwise try again."""
        with self._reconnecting:
            self._endpoint, old = endpoint or self._endpoint.current(), self.channels
            dialled, keys = self._endpoint.accepting(self._shown), self._endpoint.credentials.read()
            if (dialled, keys) == (self._dialled, self._keys):
                return False
            self._connect(dialled, keys)
        time.sleep(linger_s)
        for channel in old.values():
            channel.close()
        return True

    def look_at(self, replica: str) -> None:
        """Has the next `refresh` accept a distrusted replica, if the nodes would: see `serials`."""
        if time.monotonic() >= self._looked_at.get(replica, -math.inf) + _LOOK_S:
            self._looked_at[replica] = time.monotonic()
            self._shown[replica] = self._endpoint.shown_by(replica)

    def _connect(self, endpoint: Endpoint, keys: tuple[bytes, ...]) -> None:
        self._dialled, self._keys, self.channels = endpoint, keys, self._dial(endpoint)
        self._stubs = {name: self._stub(channel) for name, channel in self.channels.items()}

    def stubs(self) -> list[Stub]:
        """One for each replica, for a call that must reach that very one."""
        return list(self._stubs.values())

    def call(
        self,
        method: Callable[[Stub], grpc.UnaryUnaryMultiCallable[Request, Response]],
        request: Request,
        patience_s: float,
        hedge_s: float = HEDGE_S,
    ) -> Response:
        """The first answer that any replica gives within `patience_s`."""
        give_up = time.monotonic() + patience_s
        race = _Race(sorted(self._stubs, key=lambda name: name != self._preferred), hedge_s)
        is_redialled = False  # Only once, since the files may really be bad.
        try:
            while time.monotonic() < give_up:
                if replica := race.due():
                    if race.failure(replica) == DISTRUSTED:
                        self.look_at(replica)
                    if race.failure(replica) == _NO_HANDSHAKER and not is_redialled:
                        self._keys, is_redialled = (), True
                    if race.failure(replica):  # Our certificate may have been replaced.
                        self.refresh()
                    with self._reconnecting, interrupt_deferred():
                        attempt = method(self._stubs[replica]).future(request, timeout=ATTEMPT_S)
                        race.enter(replica, attempt)
                if won := race.wait(give_up):
                    self._preferred, response = won
                    self.answered_at = time.monotonic()
                    return response  # type: ignore[no-any-return]
            raise UnavailableError(race.failures())
        finally:
            race.abandon()

    def change(
        self,
        method: Callable[[Stub], grpc.UnaryUnaryMultiCallable[Request, Response]],
        request: Request,
        patience_s: float,
    ) -> Response:
        """A call that changes something, unless it raises BadRequestError."""
        try:
            response = self.call(method, request, patience_s)
        except UnavailableError:
            changed.note()  # It may have.
            raise
        changed.note()
        return response


class _Race:
    """The open attempts at one call, and which replica to ask next."""

    def __init__(self, replicas: list[str], hedge_s: float) -> None:
        self._hedge_s = hedge_s
        self._open: dict[str, grpc.Future[Any]] = {}
        # Python 3.11's SimpleQueue waits for ever if a time-out passes just as the wait begins.
        self._finished: Queue[str] = Queue()
        self._retry_at = dict.fromkeys(replicas, 0.0)
        self._hedge_at = 0.0
        self._failures: dict[str, str] = {}
        self._may_match = set(replicas)

    def due(self) -> str | None:
        """The replica to ask now, if there is one."""
        at, replica = self._next()
        return replica if at <= time.monotonic() else None

    def failure(self, replica: str) -> str | None:
        return self._failures.get(replica)

    def enter(self, replica: str, attempt: grpc.Future[Any]) -> None:
        del self._retry_at[replica]
        self._open[replica] = attempt
        self._hedge_at = time.monotonic() + self._hedge_s
        attempt.add_done_callback(lambda _: self._finished.put(replica))

    def wait(self, give_up: float) -> tuple[str, Any] | None:
        """Waits until an attempt ends or another is due. Returns the winner and its answer."""
        until = min(give_up, self._next()[0])
        try:
            replica = self._finished.get(timeout=max(0.0, until - time.monotonic()))
        except Empty:
            return None
        try:
            return replica, self._open.pop(replica).result()
        except grpc.RpcError as error:
            if mismatch(error):  # Another replica may have been upgraded already.
                self._may_match.discard(replica)
            elif error.code() in _FINAL_CODES:
                raise BadRequestError(error.details()) from None
            # An attempt that is still open may be the very one that took the last place.
            if error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED and not self._open:
                raise TurnedAwayError(error.details()) from None
            self._failures[replica] = describe_failure(error)
            if not self._may_match:
                raise MismatchError(self.failures()) from None
        # While another attempt is open it may well succeed, so there is less hurry.
        self._retry_at[replica] = time.monotonic() + (self._hedge_s if self._open else RETRY_S)
        self._hedge_at = 0.0
        return None

    def failures(self) -> str:
        failures = dict.fromkeys(self._open, "no answer") | self._failures
        return "; ".join(f"{replica}: {why}" for replica, why in sorted(failures.items()))

    def abandon(self) -> None:
        for attempt in self._open.values():
            attempt.cancel()

    def _next(self) -> tuple[float, str | None]:
        if not self._retry_at:
            return math.inf, None
        replica = min(self._retry_at, key=self._retry_at.__getitem__)
        return max(self._retry_at[replica], self._hedge_at), replica


def describe_failure(error: grpc.RpcError) -> str:
    details = mismatch(error) or error.details() or error.code().name
    if "CERTIFICATE_VERIFY_FAILED" in details or "Hostname Verification" in details:
        return DISTRUSTED
    if "TSI_DATA_CORRUPTED" in details:  # which is what gRPC makes of a TLS alert
        return DISTRUSTS_US
    if details.startswith("failed to connect"):
        # gRPC wraps the cause in several layers of its own.
        return f"cannot connect: {details.rpartition(': ')[2]}"
    return details
