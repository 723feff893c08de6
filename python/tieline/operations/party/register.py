"""The certificates that a party has issued: issued/<name>/<generation>.pem in its folder."""

from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, unquote

from cryptography import x509

from tieline.client.trust import generation_in
from tieline.common import files
from tieline.operations.party import origin
from tieline.operations.party.authority import PEM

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
        return _holder_of(self.certificate)[0]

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
        found = [
            Issued(name, int(p.name.split(".")[0]), x509.load_pem_x509_certificate(p.read_bytes()))
            for p in self._holder(name).glob(_CERTIFICATES)
        ]
        return sorted(found, key=lambda i: (i.generation, i.certificate.not_valid_before_utc))

    def add(self, issued: Issued) -> None:
        """Two copies of the party's folder may have given two certificates the same number."""
        path = self._holder(issued.name) / f"{issued.generation}.pem"
        if all(known.certificate != issued.certificate for known in self.of(issued.name)):
            free = path.with_suffix(f".{issued.serial}.pem") if path.exists() else path
            files.write(free, issued.certificate.public_bytes(PEM))

    def learn(self, certificate: x509.Certificate) -> None:
        """Adds a certificate that another copy of the party's folder may have issued."""
        name, at = _holder_of(certificate)[1], certificate.not_valid_before_utc
        known = [(i.generation, i.certificate.not_valid_before_utc) for i in self.of(name)]
        next_free = max((number for number, since in known if since <= at), default=0) + 1
        # It must not pass one that was issued later, even if the two then share a number.
        in_turn = min([next_free, *(number for number, since in known if since > at)])
        stated = map(generation_in, _names_in(certificate).get_values_for_type(x509.DNSName))
        self.add(Issued(name, max(stated, default=in_turn), certificate))

    def mark_unused(self, name: str, *, unused: bool) -> None:
        """Notes whether a holder's newest certificate is with a machine that may not start yet."""
        mark = self._holder(name) / f"{self.of(name)[-1].generation}.unused"
        if unused:
            files.write(mark, b"")
        else:
            mark.unlink()

    def may_be_in_use(self, name: str) -> bool:
        """Whether a node may ever have run with one of a holder's certificates."""
        return len(self.of(name)) > len(list(self._holder(name).glob("*.unused")))

    def _holder(self, name: str) -> Path:
        return self.folder / quote(name, safe="").replace(".", "%2E")


def _names_in(certificate: x509.Certificate) -> x509.SubjectAlternativeName:
    return certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value


def _holder_of(certificate: x509.Certificate) -> tuple[str, str]:
    """Its role and its name."""
    (uri,) = _names_in(certificate).get_values_for_type(x509.UniformResourceIdentifier)
    *_, role, name = uri.split("/")
    return role, unquote(name)
