"""The certificates that a party has issued: issued/<name>/<place>.pem in its folder.

A holder's certificates are ordered by the grants of their keys, so no renewal changes which key
is the newest. Those of earlier releases do not say that, and are ordered by their place. That is
their generation, unless it would put them after a key that has replaced them.
"""

import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, unquote

from cryptography import x509

from tieline.client.serials import serial_in
from tieline.client.trust import generation_in
from tieline.common import files
from tieline.operations.party import origin, succession
from tieline.operations.party.authority import PEM, issued_at
from tieline.operations.party.succession import Granted

_CERTIFICATES = "[0-9]*.pem"


@dataclass(frozen=True)
class Issued:
    """One holder's certificates are numbered from 1, in the order in which they were issued."""

    name: str
    generation: int
    certificate: x509.Certificate

    @property
    def serial(self) -> str:
        return f"{self.certificate.serial_number:x}"

    @property
    def role(self) -> str:
        return holder_of(self.certificate)[0]

    @property
    def names_its_serial(self) -> bool:
        """A replica's certificate does, unless an earlier release has issued it."""
        return bool(serial_in(self.certificate.tbs_certificate_bytes))

    @property
    def machine(self) -> str | None:
        """Where its key was made, if that is recorded."""
        return origin.machine_in(self.certificate.subject)


@dataclass(frozen=True)
class Register:
    folder: Path

    def files(self) -> list[Path]:
        return list(self.folder.glob(f"*/{_CERTIFICATES}"))

    def names(self) -> list[str]:
        return sorted({unquote(path.parent.name) for path in self.files()})

    def all(self) -> list[Issued]:
        return [issued for name in self.names() for issued in self.of(name)]

    def of(self, name: str) -> list[Issued]:
        """Oldest first."""
        return [issued for _, issued in self._granted(name)]

    def granted(self, issued: Issued) -> Granted:
        """When a certificate's key was granted."""
        return next(granted for granted, known in self._granted(issued.name) if known == issued)

    def next_grant(self, name: str) -> Granted:
        """One that makes its key the holder's newest, whatever the clock says."""
        known = [granted for granted, _ in self._granted(name)]
        return succession.following(known, time.time_ns() // 1000)

    def add(self, issued: Issued, *, unused: bool = False) -> None:
        """Adds a certificate that this folder has just issued.

        It is `unused` while its machine may not start yet. An interruption must not lose that mark.
        """
        if unused:
            files.write(self._unused_mark(issued), issued.serial.encode())
        self._file(issued.name, issued.generation, issued.certificate)

    def learn(self, certificate: x509.Certificate, generation: int = 0) -> None:
        """Adds a certificate that another copy of the party's folder may have issued."""
        name, at = holder_of(certificate)[1], certificate.not_valid_before_utc
        known = [(place, issued.certificate) for place, issued in self._placed(name)]
        next_free = max((p for p, c in known if c.not_valid_before_utc <= at), default=0) + 1
        key = certificate.public_key()
        own = max((i + 1 for i, (_, c) in enumerate(known) if c.public_key() == key), default=0)
        # It must not pass a key that was first certified later, even if the two then share a place.
        older = [c.public_key() for _, c in known if c.not_valid_before_utc <= at]
        later = (place for place, c in known[own:] if c.public_key() not in older)
        self._file(
            name, min([generation or _stated(certificate) or next_free, *later]), certificate
        )

    def _granted(self, name: str) -> list[tuple[Granted, Issued]]:
        found, undated, undated_key = [], list[Granted](), None
        for _, issued in self._placed(name):
            certificate = issued.certificate
            stated = origin.granted_in(certificate.subject)
            if not stated and certificate.public_key() != undated_key:
                at_us = int(issued_at(certificate).timestamp()) * 10**6
                undated.append(succession.following(undated, at_us))
                undated_key = certificate.public_key()
            found.append((stated or undated[-1], issued))
        order = succession.in_order(granted for granted, _ in found)
        return sorted(found, key=lambda each: order.index(each[0].at_us))

    def _placed(self, name: str) -> list[tuple[int, Issued]]:
        found = []
        for path in self._holder(name).glob(_CERTIFICATES):
            place = int(path.name.split(".")[0])
            certificate = x509.load_pem_x509_certificate(path.read_bytes())
            found.append((place, Issued(name, _stated(certificate) or place, certificate)))
        return sorted(found, key=lambda each: (each[0], each[1].certificate.not_valid_before_utc))

    def _file(self, name: str, place: int, certificate: x509.Certificate) -> None:
        """Two copies of the party's folder may have given two certificates the same number."""
        path = self._holder(name) / f"{place}.pem"
        if all(known.certificate != certificate for known in self.of(name)):
            free = (
                path.with_suffix(f".{certificate.serial_number:x}.pem") if path.exists() else path
            )
            files.write(free, certificate.public_bytes(PEM))

    def mark_used(self, name: str) -> None:
        self._unused_mark(self.of(name)[-1]).unlink()

    def may_be_in_use(self, name: str) -> bool:
        """Whether a node may ever have run with one of a holder's certificates."""
        held = self.of(name)
        marks = [(issued, self._unused_mark(issued)) for issued in held]
        # Another certificate may have the number of one that was never filed. Old marks are empty.
        unused = {m for i, m in marks if m.exists() and m.read_text() in (i.serial, "")}
        return len(held) > len(unused)

    def _unused_mark(self, issued: Issued) -> Path:
        return self._holder(issued.name) / f"{issued.generation}.unused"

    def _holder(self, name: str) -> Path:
        return self.folder / quote(name, safe="").replace(".", "%2E")


def _names_in(certificate: x509.Certificate) -> x509.SubjectAlternativeName:
    return certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value


def _stated(certificate: x509.Certificate) -> int:
    """The generation in a replica's certificate, or 0 for any other."""
    hosts = _names_in(certificate).get_values_for_type(x509.DNSName)
    return max(map(generation_in, hosts), default=0)


def holder_of(certificate: x509.Certificate) -> tuple[str, str]:
    """Its role and its name."""
    (uri,) = _names_in(certificate).get_values_for_type(x509.UniformResourceIdentifier)
    *_, role, name = uri.split("/")
    return role, unquote(name)
