"""Taking up a renewed certificate, which reaches its holder in the party's trust file."""

from datetime import UTC, datetime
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
    """Replaces the certificate in a file with the latest that the party has issued for its key.

    One that was issued by a fast clock counts only once its term has begun.
    """
    held, now = x509.load_pem_x509_certificate(path.read_bytes()), datetime.now(UTC)
    for renewal in reversed(trust.renewals):
        offered = x509.load_pem_x509_certificate(renewal.certificate.encode())
        if offered.public_key() == held.public_key() and offered.not_valid_before_utc <= now:
            is_older = offered.not_valid_before_utc < held.not_valid_before_utc <= now
            if offered != held and not is_older:
                files.write(path, renewal.certificate.encode())
            return
