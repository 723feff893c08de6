"""Naming this build's protocol in every call, so that a replica can turn a mismatched one away."""

from typing import Any, NamedTuple

import grpc

# internal/platform/release has the same numbers, and their rules.
PROTOCOL = 8
BORDER = 8
API = 4
HEADER = "tieline-protocol"
_NODE_OFFSET = 1000
_BETWEEN_NODES = {"tieline.v1.WorkerService": PROTOCOL, "tieline.v1.BorderService": BORDER}

# Every mismatch says this.
MUST_UPGRADE = "must be upgraded"


def stamped(channel: grpc.Channel) -> grpc.Channel:
    """The channel, with the header on each of its calls."""
    return grpc.intercept_channel(channel, _Stamp())


def number_for(method: str) -> int:
    """What the header of a call says."""
    service = method.split("/")[1]
    return _NODE_OFFSET + _BETWEEN_NODES[service] if service in _BETWEEN_NODES else API


def mismatch(error: grpc.RpcError) -> str | None:
    """Who must upgrade, if that is why a replica turned a call away."""
    details = error.details() or ""
    turned_away = error.code() == grpc.StatusCode.FAILED_PRECONDITION and MUST_UPGRADE in details
    return details if turned_away else None


class _Details(NamedTuple):
    method: str
    timeout: float | None
    metadata: tuple[tuple[str, str], ...]


def _with_header(call: Any) -> _Details:
    header = HEADER, str(number_for(call.method))
    return _Details(call.method, call.timeout, (*(call.metadata or ()), header))


class _Stamp(grpc.UnaryUnaryClientInterceptor, grpc.StreamStreamClientInterceptor):
    def intercept_unary_unary(self, continuation: Any, call: Any, request: Any) -> Any:
        return continuation(_with_header(call), request)

    def intercept_stream_stream(self, continuation: Any, call: Any, requests: Any) -> Any:
        return continuation(_with_header(call), requests)
