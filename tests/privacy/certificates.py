"""Certificates that no honest authority would issue, signed with a cluster's real keys."""

from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from uuid import uuid4

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

_PEM = serialization.Encoding.PEM


def forge(signer: Path, *identities: str, host: str, days_left: int = 1) -> Path:
    """Has the key `signer`.key vouch for identities such as "area/north/worker".

    The result is a stem like `signer`. It is good for clients and for a server on `host`, and the
    signer's certificate is appended, as an intermediate's would be.
    """
    issuer_pem = signer.with_suffix(".pem").read_bytes()
    issuer_key = serialization.load_pem_private_key(signer.with_suffix(".key").read_bytes(), None)
    assert isinstance(issuer_key, ec.EllipticCurvePrivateKey)
    key, end = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC) + timedelta(days_left)
    uris = [x509.UniformResourceIdentifier(f"spiffe://tieline/{who}/forged") for who in identities]
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH]
    role = identities[0].rpartition("/")[2]
    certificate = (
        x509.CertificateBuilder(
            issuer_name=x509.load_pem_x509_certificate(issuer_pem).subject,
            subject_name=x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, role)]),
            public_key=key.public_key(),
            serial_number=x509.random_serial_number(),
            not_valid_before=end - timedelta(days=30),
            not_valid_after=end,
        )
        .add_extension(
            x509.SubjectAlternativeName([*uris, x509.IPAddress(ip_address(host))]), False
        )
        .add_extension(x509.ExtendedKeyUsage(usages), False)
        .sign(issuer_key, hashes.SHA256())
    )
    stem = signer.with_name(uuid4().hex)
    stem.with_suffix(".pem").write_bytes(certificate.public_bytes(_PEM) + issuer_pem)
    stem.with_suffix(".key").write_bytes(
        key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    return stem
