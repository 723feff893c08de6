"""A worker's calls to its gateway, as the Connect protocol's plain HTTPS requests.

A worker makes a few small calls a second for as long as it lives. gRPC's library passes each
through a pool of threads, and wakes five times a second for every call that is open. That was most
of what a worker cost. Here a call that waits costs nothing. See journal/the-cost-of-a-second.md.

The classes have as much of gRPC's interface as the generated stubs and `Replicas` use.
"""

import json
import socket
import ssl
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any, cast
from urllib.parse import urlsplit

import grpc

from tieline.area.worker.http_connection import Connection
from tieline.client.endpoint import Credentials, Endpoint
from tieline.client.protocol import HEADER, number_for
from tieline.client.replicas import DISTRUSTS_US

# The kernel would wait ever longer between its attempts, and so miss a replica's return.
_CONNECT_S = 2.0
# Far more than a worker's lanes can have open, since a call must never wait for another.
_callers = ThreadPoolExecutor(256)


def channels(endpoint: Endpoint) -> dict[str, grpc.Channel]:
    """Like `Endpoint.channels`."""
    names, keys = endpoint.server_names, endpoint.credentials
    return {
        replica: cast(grpc.Channel, HttpChannel(address, names.get(replica), keys))
        for replica, address in endpoint.addresses.items()
    }


class CallError(grpc.RpcError):
    def __init__(self, code: grpc.StatusCode, details: str) -> None:
        super().__init__(details)
        self._code, self._details = code, details

    def code(self) -> grpc.StatusCode:
        return self._code

    def details(self) -> str:
        return self._details


class _Call(Future[Any]):
    """A call that hangs up if it is cancelled, which tells the replica at once."""

    def __init__(self) -> None:
        super().__init__()
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None
        self._hung_up = False

    def use(self, connected: socket.socket | None) -> None:
        with self._lock:
            self._socket = connected
            if self._hung_up:
                raise ConnectionAbortedError("the call was cancelled")

    def cancel(self) -> bool:
        with self._lock, suppress(OSError):
            self._hung_up = True
            if self._socket:  # TLS's own method would pull its state from under the reader.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
        return False


class HttpChannel:
    """The connections to one replica, each of which carries one call at a time."""

    def __init__(self, address: str, server_name: str | None, credentials: Credentials) -> None:
        self._address, self._server_name, self._credentials = address, server_name, credentials
        self._lock = threading.Lock()
        self._idle: list[Connection] = []
        self._open: set[_Call] = set()
        self._is_closed = False
        self._tls: ssl.SSLContext | None = None

    def unary_unary(
        self,
        path: str,
        request_serializer: Callable[[Any], bytes],
        response_deserializer: Callable[[bytes], Any],
        **_: object,
    ) -> "_Method":
        return _Method(self, path, request_serializer, response_deserializer)

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            for call in self._open:
                call.cancel()
        self._drop_idle()

    def post(self, call: _Call, path: str, body: bytes, timeout_s: float) -> bytes:
        """The replica keeps to the time-out, and we bound each silence by it."""
        headers = (
            f"Host: {self._address}\r\nContent-Type: application/proto\r\n"
            f"Connect-Timeout-Ms: {round(1000 * timeout_s)}\r\n{HEADER}: {number_for(path)}\r\n"
        )
        connection, is_reusable = self._enter(call), False
        try:
            connection = connection or self._connect(call, timeout_s)
            call.use(connection.socket)
            status, reply = connection.post(path, headers, body, timeout_s)
            call.use(None)
            is_reusable = True
        except OSError as error:
            self._drop_idle()  # Whatever broke this one has probably broken those too.
            raise CallError(grpc.StatusCode.UNAVAILABLE, _describe(error)) from None
        finally:
            self._leave(call, connection, is_reusable)
        if status != HTTPStatus.OK:
            raise _refusal(status, reply)
        return reply

    def _enter(self, call: _Call) -> Connection | None:
        with self._lock:
            if self._is_closed:
                raise CallError(grpc.StatusCode.UNAVAILABLE, "the connection has been replaced")
            self._open.add(call)
            connection = self._idle.pop() if self._idle else None
        if connection and connection.has_ended():
            connection.close()
            return None
        return connection

    def _leave(self, call: _Call, connection: Connection | None, is_reusable: bool) -> None:
        with self._lock:
            self._open.remove(call)
            if connection and is_reusable and not self._is_closed:
                self._idle.append(connection)
            elif connection:
                connection.close()

    def _drop_idle(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().close()

    def _connect(self, call: _Call, timeout_s: float) -> Connection:
        self._tls = self._tls or _context(self._credentials)
        address = urlsplit(f"//{self._address}")
        with socket.create_connection((address.hostname, address.port or 443), _CONNECT_S) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.settimeout(timeout_s)
            name = self._server_name or address.hostname
            secure = self._tls.wrap_socket(
                plain, server_hostname=name, do_handshake_on_connect=False
            )
        try:
            call.use(secure)
            secure.do_handshake()
        except OSError:
            secure.close()
            raise
        return Connection(secure)


@dataclass(frozen=True)
class _Method:
    channel: HttpChannel
    path: str
    encode: Callable[[Any], bytes]
    decode: Callable[[bytes], Any]

    def __call__(self, request: Any, timeout: float) -> Any:
        return self.decode(self.channel.post(_Call(), self.path, self.encode(request), timeout))

    def future(self, request: Any, timeout: float) -> Future[Any]:
        call = _Call()
        _callers.submit(self._carry_out, call, self.encode(request), timeout)
        return call

    def _carry_out(self, call: _Call, body: bytes, timeout_s: float) -> None:
        try:
            call.set_result(self.decode(self.channel.post(call, self.path, body, timeout_s)))
        except CallError as error:  # Its traceback would keep the call and the body in a cycle.
            call.set_exception(CallError(error.code(), error.details()))
        except Exception as error:
            call.set_exception(error)


def _context(credentials: Credentials) -> ssl.SSLContext:
    """Trusts the party's own authorities, and none of the machine's."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.hostname_checks_common_name = False
    context.load_verify_locations(credentials.ca)
    # Without a password, OpenSSL would ask for one at the terminal.
    context.load_cert_chain(credentials.certificate, credentials.key, password="")
    return context


def _describe(error: Exception) -> str:
    if isinstance(error, ssl.SSLError) and "ALERT" in str(error):
        return DISTRUSTS_US
    if isinstance(error, TimeoutError):
        return "no answer"
    return f"cannot connect: {getattr(error, 'strerror', None) or error}"


def _refusal(status: int, reply: bytes) -> CallError:
    try:
        error = json.loads(reply)
        code = error["code"].upper().replace("CANCELED", "CANCELLED")
        return CallError(grpc.StatusCode[code], error.get("message", ""))
    except (ValueError, LookupError, TypeError, AttributeError):
        return CallError(grpc.StatusCode.UNAVAILABLE, f"it answers with HTTP status {status}")
