"""Naming this build's protocol in every call, so that a replica can turn a mismatched one away."""

from typing import Any, NamedTuple

import grpc

# internal/platform/release/release.go has the same number, and the rule.
PROTOCOL = 4
HEADER = "tieline-protocol"

# Every mismatch says this. A replica of protocol 1 has other words, which do not say who is behind.
MUST_UPGRADE = "must be upgraded"
_FIRST_REFUSAL = "(protocol 1): upgrade one protocol at a time"


def stamped(channel: grpc.Channel) -> grpc.Channel:
    """The channel, with the header on each of its calls."""
    return grpc.intercept_channel(channel, _Stamp())


def mismatch(error: grpc.RpcError) -> str | None:
    """Who must upgrade, if that is why a replica turned a call away."""
    details = error.details() or ""
    if error.code() != grpc.StatusCode.FAILED_PRECONDITION:
        return None
    if _FIRST_REFUSAL in details:
        return (
            f"this replica {MUST_UPGRADE}: it has protocol 1, "
            f"which cannot work with protocol {PROTOCOL} of its caller"
        )
    return details if MUST_UPGRADE in details else None


class _Details(NamedTuple):
    method: str
    timeout: float | None
    metadata: tuple[tuple[str, str], ...]


def _with_header(call: Any) -> _Details:
    return _Details(call.method, call.timeout, (*(call.metadata or ()), (HEADER, str(PROTOCOL))))


class _Stamp(grpc.UnaryUnaryClientInterceptor, grpc.StreamStreamClientInterceptor):
    def intercept_unary_unary(self, continuation: Any, call: Any, request: Any) -> Any:
        return continuation(_with_header(call), request)

    def intercept_stream_stream(self, continuation: Any, call: Any, requests: Any) -> Any:
        return continuation(_with_header(call), requests)
