"""Taking up a renewed certificate, which reaches its holder in the party's trust file."""

from pathlib import Path

from cryptography import x509

from tieline.client.trust import Trust
from tieline.common import files


def personal_certificates(folder: Path) -> list[Path]:
    """Those in a person's folder, or in a party's."""
    paths = (folder / f"{role}.pem" for role in ("operator", "dispatcher", "reader"))
    return [path for path in paths if path.exists()]


def take_up_personal(folder: Path) -> None:
    for path in personal_certificates(folder):
        take_up(Trust.read(folder), path)


def take_up(trust: Trust, path: Path) -> None:
    """Replaces the certificate in a file with the latest that the party has issued for its key."""
    held = x509.load_pem_x509_certificate(path.read_bytes())
    for renewal in reversed(trust.renewals):
        offered = x509.load_pem_x509_certificate(renewal.certificate.encode())
        if offered.public_key() == held.public_key():
            if offered != held and offered.not_valid_before_utc >= held.not_valid_before_utc:
                files.write(path, renewal.certificate.encode())
            return
