"""A certificate authority, with its keys and signatures. docs/architecture.md has the rules."""

import base64
import json
import secrets
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from typing import Self
from urllib.parse import quote

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from tieline.client import BadRequestError
from tieline.client.serials import serial_name
from tieline.client.signatures import ECDSA
from tieline.client.trust import Trust, compact, generation_in
from tieline.common import files
from tieline.operations.party import origin
from tieline.operations.party.succession import Granted

Key = ec.EllipticCurvePrivateKey
PEM = serialization.Encoding.PEM

_AUTHORITY_DAYS = 3650
_RANDOM_BITS = 96
_CLOCK_SLACK = timedelta(days=1)


def new_key() -> Key:
    return ec.generate_private_key(ec.SECP256R1())


def write_key(path: Path, key: Key) -> None:
    plain = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    files.write(path, key.private_bytes(PEM, *plain), mode=0o600)


def read_key(path: Path) -> Key:
    with suppress(ValueError, TypeError):
        if isinstance(key := serialization.load_pem_private_key(path.read_bytes(), None), Key):
            return key
    raise BadRequestError(f"{path}: is not an elliptic-curve key in PEM")


def key_of(certificate: x509.Certificate, *candidates: Path) -> Path | None:
    """The file, if any of these, that holds a certificate's private key."""
    present = (path for path in candidates if path.exists())
    return next((p for p in present if read_key(p).public_key() == certificate.public_key()), None)


def uri(area: str | None, role: str, name: str) -> str:
    party = f"area/{quote(area, safe='')}" if area else "coordination"
    return f"spiffe://tieline/{party}/{role}/{quote(name, safe='')}"


@dataclass(frozen=True)
class Authority:
    """Signs a party's certificates and its trust file."""

    key: Key
    certificate: x509.Certificate

    @classmethod
    def new(cls) -> Self:
        # A common name holds 64 bytes, and must tell the authorities apart.
        key, name = new_key(), common_name(f"Tieline authority {x509.random_serial_number():x}")
        builder = _as_authority(_builder(name, name, key.public_key(), _AUTHORITY_DAYS))
        return cls(key, builder.sign(key, hashes.SHA256()))

    @property
    def pem(self) -> str:
        return self.certificate.public_bytes(PEM).decode()

    def issue(
        self,
        key: ec.EllipticCurvePublicKey,
        holder: str,
        days: int,
        hosts: Sequence[str] = (),
        machine: str | None = None,
        granted: Granted | None = None,
    ) -> x509.Certificate:
        """For a holder named by its `uri`. Only a replica has `hosts`, and may serve on them."""
        # It begins with the expiry, since a partner that lacks room lets the lowest go first.
        expiry = int((datetime.now(UTC) + timedelta(days)).timestamp())
        serial = expiry << _RANDOM_BITS | secrets.randbits(_RANDOM_BITS)
        exact = [serial_name(host, f"{serial:x}") for host in hosts if generation_in(host)]
        names = [x509.UniformResourceIdentifier(holder), *map(_host, (*hosts, *exact[-1:]))]
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if len(names) > 1:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        subject = origin.marked(common_name(holder.split("/")[-2]), machine)
        subject = origin.dated(subject, granted)
        return (
            _builder(self.certificate.subject, subject, key, days, serial)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .sign(self.key, hashes.SHA256())
        )

    def vouch_for(self, successor: "Authority") -> x509.Certificate:
        """With this in its chain, a successor's certificate is good for those who know only us."""
        names = self.certificate.subject, successor.certificate.subject
        builder = _builder(*names, successor.key.public_key(), _AUTHORITY_DAYS)
        return _as_authority(builder).sign(self.key, hashes.SHA256())

    def signature(self, message: bytes) -> bytes:
        return self.key.sign(message, ECDSA)

    def sign(self, content: dict[str, object], /, **unsigned: object) -> Trust:
        signature = base64.b64encode(self.signature(compact(content))).decode()
        document = json.dumps({"trust": content, "signature": signature, **unsigned}, indent=2)
        return Trust.parse(f"{document}\n".encode(), "the new trust file")


def issued_at(certificate: x509.Certificate) -> datetime:
    return certificate.not_valid_before_utc + _CLOCK_SLACK


def term(certificate: x509.Certificate) -> timedelta:
    """For how long a certificate was issued."""
    return certificate.not_valid_after_utc - issued_at(certificate)


def common_name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)])


def _builder(
    issuer: x509.Name,
    subject: x509.Name,
    key: ec.EllipticCurvePublicKey,
    days: int,
    serial: int = 0,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    period = now - _CLOCK_SLACK, now + timedelta(days)
    return x509.CertificateBuilder(
        issuer, subject, key, serial or x509.random_serial_number(), *period
    )


def _as_authority(builder: x509.CertificateBuilder) -> x509.CertificateBuilder:
    # The one step allowed below it is for its successor.
    return builder.add_extension(x509.BasicConstraints(ca=True, path_length=1), critical=True)


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ip_address(host))
    except ValueError:
        return x509.DNSName(host)
