"""Carrying trust files to and from a party's own replicas."""

import queue
import time
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import grpc

from tieline.client import Access, Endpoint, followed_revocations
from tieline.client.interrupts import interrupt_deferred
from tieline.client.replicas import DISTRUSTED, DISTRUSTS_US, describe_failure
from tieline.client.trust import Trust
from tieline.v1.trust_pb2 import ExchangeTrustRequest, ExchangeTrustResponse
from tieline.v1.trust_pb2_grpc import TrustServiceStub

Replies = dict[str, ExchangeTrustResponse]

# A replica gives up on its group after four seconds, and says so.
_PATIENCE_S = 5.0
_RETRY_S = 0.2
# How long the other replicas are waited for once a majority has confirmed a file.
_GRACE_S = 0.3


def ask(
    channels: Mapping[str, grpc.Channel],
    request: ExchangeTrustRequest,
    *,
    wait_for_all: bool = True,
) -> Replies:
    """Asks every replica, not just one: a revoked one would not pass the news on."""
    with interrupt_deferred():
        calls = {
            name: TrustServiceStub(channel).ExchangeTrust.future(request, timeout=_PATIENCE_S)
            for name, channel in channels.items()
        }
    done: queue.Queue[str] = queue.Queue()
    for name, call in calls.items():
        call.add_done_callback(partial(lambda name, _: done.put(name), name))
    replies: Replies = {}
    with suppress(queue.Empty):
        while len(replies) < len(calls):
            confirmed = 2 * sum(not reply.trouble for reply in replies.values()) > len(calls)
            name = done.get(timeout=_GRACE_S if confirmed and not wait_for_all else None)
            try:
                replies[name] = calls[name].result()
            except grpc.RpcError as error:
                replies[name] = ExchangeTrustResponse(trouble=describe_failure(error))
    late = ExchangeTrustResponse(
        trouble="it has not answered yet, and will get the change from its group"
    )
    return {name: replies.get(name, late) for name in calls}


def take_latest(folder: Path, replies: Replies) -> Trust:
    """Writes a later trust file than the folder's, if a reply has one that the party signed.

    An operator's folder also learns what the coordination service has revoked.
    """
    trust = Trust.read(folder)
    for name, reply in replies.items():
        if reply.trust_json:
            from tieline.client.signatures import is_signed  # slow to import, and seldom needed

            offered = Trust.parse(reply.trust_json, name)
            if offered.own.serial > trust.own.serial and is_signed(offered, trust.own):
                (trust := offered).write(folder)
    if coordination := trust.partner(None):
        followed = (reply.coordination_card_json for reply in replies.values())
        followed_revocations.note(folder, coordination, followed)
    return trust


def offer(group: Endpoint, trust: Trust, *, wait_for_all: bool = True) -> Replies:
    request = ExchangeTrustRequest(serial=trust.own.serial, trust_json=trust.document)
    replies = _ask_once(group, request, wait_for_all=wait_for_all)
    shown = {name: group.shown_by(name) for name in distrusted(replies)}
    if (exact := group.accepting(shown)) != group:
        return _ask_once(exact, request, wait_for_all=wait_for_all)
    return replies


def _ask_once(group: Endpoint, request: ExchangeTrustRequest, *, wait_for_all: bool) -> Replies:
    with ExitStack() as stack:
        opened = {name: stack.enter_context(each) for name, each in group.channels().items()}
        return ask(opened, request, wait_for_all=wait_for_all)


def publish(folder: Path, patience_s: float = 0.0, *, wait_for_all: bool = True) -> Replies:
    """Gives a folder's trust file to its party's replicas, until one has had it stored."""
    give_up = time.monotonic() + patience_s
    while True:
        trust = Trust.read(folder)
        group = Access.open(folder).endpoint(trust.own.area)
        replies = offer(group, trust, wait_for_all=wait_for_all)
        if is_stored(replies) or not is_received(replies) or time.monotonic() >= give_up:
            return replies
        time.sleep(_RETRY_S)


def distrusted(replies: Replies) -> list[str]:
    return [name for name, reply in replies.items() if reply.trouble == DISTRUSTED]


def is_stored(replies: Replies) -> bool:
    return any(not reply.trouble for reply in replies.values())


def is_received(replies: Replies) -> bool:
    """Whether any replica has the file, even if its group has yet to store it."""
    return any(reply.serial and not reply.forked for reply in replies.values())


def is_anybody_there(replies: Replies) -> bool:
    """Whether a replica runs, even one that has broken off the handshake."""
    return any(r.serial or r.trouble in (DISTRUSTED, DISTRUSTS_US) for r in replies.values())
