"""Warnings of certificates and authorities that are about to expire."""

from collections.abc import Iterable
from datetime import UTC, datetime

from tieline.v1.trust_pb2 import Expiry


def warnings(expiries: Iterable[Expiry]) -> list[str]:
    """Earliest first, and each once, however many replicas have reported it."""
    near = sorted((e for e in expiries if e.near), key=lambda e: (e.at.seconds, e.holder))
    return list(dict.fromkeys(map(_warning, near)))


def _warning(expiry: Expiry) -> str:
    at = expiry.at.ToDatetime(UTC)
    when = f"{'expires' if at > datetime.now(UTC) else 'expired'} on {at:%Y-%m-%d}"
    if expiry.of_authority:
        return f"the authority of {expiry.holder} {when}, and must be rotated"
    return f"the certificate of {expiry.holder} {when}, and must be renewed"
