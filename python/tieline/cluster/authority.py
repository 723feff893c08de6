"""One organisation's certificate authority. docs/nodes.md says what the nodes expect of it."""

from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from urllib.parse import quote

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from tieline.cluster import files

_LIFETIME = timedelta(days=3650)
_CLOCK_SLACK = timedelta(days=1)


class Authority:
    """A new authority for an area, or with None for the coordination service."""

    def __init__(self, area: str | None) -> None:
        self._organisation = f"area/{quote(area, safe='')}" if area else "coordination"
        self._key = ec.generate_private_key(ec.SECP256R1())
        # A common name holds 64 bytes, and must tell the authorities apart.
        self._name = _common_name(f"Tieline authority {x509.random_serial_number():x}")

    def save(self, stem: Path) -> None:
        """Writes the authority's own certificate and key."""
        builder = self._builder(self._name, self._key).add_extension(
            x509.BasicConstraints(ca=True, path_length=0), critical=True
        )
        self._sign_and_write(builder, self._key, stem)

    def issue(self, stem: Path, role: str, name: str, hosts: tuple[str, ...] = ()) -> None:
        """Writes `stem`.pem and `stem`.key. Only a replica has `hosts`, and may serve on them."""
        key = ec.generate_private_key(ec.SECP256R1())
        uri = f"spiffe://tieline/{self._organisation}/{role}/{quote(name, safe='')}"
        names = [
            x509.UniformResourceIdentifier(uri),
            *(x509.IPAddress(ip_address(h)) for h in hosts),
        ]
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if hosts:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        builder = (
            self._builder(_common_name(role), key)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        )
        self._sign_and_write(builder, key, stem)

    def _builder(self, name: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
        now = datetime.now(UTC)
        return x509.CertificateBuilder(
            issuer_name=self._name,
            subject_name=name,
            public_key=key.public_key(),
            serial_number=x509.random_serial_number(),
            not_valid_before=now - _CLOCK_SLACK,
            not_valid_after=now + _LIFETIME,
        )

    def _sign_and_write(
        self, builder: x509.CertificateBuilder, key: ec.EllipticCurvePrivateKey, stem: Path
    ) -> None:
        pem = serialization.Encoding.PEM
        certificate = builder.sign(self._key, hashes.SHA256())
        secret = key.private_bytes(
            pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        files.write(stem.with_suffix(".pem"), certificate.public_bytes(pem))
        files.write(stem.with_suffix(".key"), secret, mode=0o600)


def _common_name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)])
