"""Carrying trust files to and from a party's own replicas."""

import time
from collections.abc import Mapping
from contextlib import ExitStack
from pathlib import Path

import grpc

from tieline.client import Access, BadRequestError
from tieline.client.replicas import excuse
from tieline.client.trust import FILE, Trust
from tieline.v1.trust_pb2 import ExchangeTrustRequest, ExchangeTrustResponse
from tieline.v1.trust_pb2_grpc import TrustServiceStub

Replies = dict[str, ExchangeTrustResponse]

# A replica gives up on its group after four seconds, and says so.
_PATIENCE_S = 5.0
_RETRY_S = 0.2


def ask(channels: Mapping[str, grpc.Channel], request: ExchangeTrustRequest) -> Replies:
    """Asks every replica, not just one: a revoked one would not pass the news on."""
    calls = {
        name: TrustServiceStub(channel).ExchangeTrust.future(request, timeout=_PATIENCE_S)
        for name, channel in channels.items()
    }
    replies = {}
    for name, call in calls.items():
        try:
            replies[name] = call.result()
        except grpc.RpcError as error:
            replies[name] = ExchangeTrustResponse(trouble=excuse(error))
    return replies


def take_latest(folder: Path, replies: Replies) -> Trust:
    """Writes a later trust file than the folder's, if a reply has one that the party signed."""
    trust = Trust.read(folder)
    for name, reply in replies.items():
        if reply.trust_json:
            from tieline.client.signatures import is_signed  # slow to import, and seldom needed

            offered = Trust.parse(reply.trust_json, name)
            if offered.own.serial > trust.own.serial and is_signed(offered, trust.own):
                (trust := offered).write(folder)
    return trust


def publish(folder: Path, patience_s: float = 0.0) -> Replies:
    """Gives a folder's trust file to its party's replicas, until one has had it stored.

    A person's folder that is out of date gets the replicas' file instead.
    """
    give_up = time.monotonic() + patience_s
    while True:
        trust = Trust.read(folder)
        request = ExchangeTrustRequest(serial=trust.own.serial, trust_json=trust.document)
        with ExitStack() as stack:
            channels = Access.open(folder).endpoint(trust.own.area).channels()
            replies = ask({n: stack.enter_context(c) for n, c in channels.items()}, request)
        if any(r.serial > trust.own.serial for r in replies.values()):
            if (folder / "ca.key").exists():
                raise BadRequestError(
                    f"{folder / FILE}: is older than the replicas'. If this folder is an old copy, "
                    "put a replica's trust.json in its place"
                )
            take_latest(folder, replies)
        silent = not any(reply.serial for reply in replies.values())
        if is_stored(replies) or silent or time.monotonic() >= give_up:
            return replies
        time.sleep(_RETRY_S)


def is_stored(replies: Replies) -> bool:
    return any(not reply.trouble for reply in replies.values())
