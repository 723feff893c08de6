"""Checking that a party's authority has signed a trust file or a card."""

import base64
import json
from contextlib import suppress

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from tieline.client.trust import Card, Trust

ECDSA = ec.ECDSA(hashes.SHA256())


def is_signed(trust: Trust, by: Card) -> bool:
    """Whether one of a card's authorities has signed a trust file."""
    return has_signed(by, trust.signed, json.loads(trust.document)["signature"])


def has_signed(by: Card, message: bytes, signature: str) -> bool:
    """Whether a signature, in base64, is that of one of a card's authorities."""
    for pem in by.authorities:
        key = x509.load_pem_x509_certificate(pem.encode()).public_key()
        assert isinstance(key, ec.EllipticCurvePublicKey)
        with suppress(InvalidSignature, ValueError):
            key.verify(base64.b64decode(signature), message, ECDSA)
            return True
    return False
