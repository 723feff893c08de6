"""The certificates that a party has issued: issued/<name>/<generation>.pem in its folder."""

from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, unquote

from cryptography import x509

from tieline.common import files
from tieline.operations.party.authority import PEM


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
        names = self.certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
        return names.value.get_values_for_type(x509.UniformResourceIdentifier)[0].split("/")[-2]


@dataclass(frozen=True)
class Register:
    folder: Path

    def names(self) -> list[str]:
        return sorted(unquote(holder.name) for holder in self.folder.glob("*"))

    def of(self, name: str) -> list[Issued]:
        """Oldest first."""
        found = [
            Issued(name, int(path.stem), x509.load_pem_x509_certificate(path.read_bytes()))
            for path in self._holder(name).glob("[0-9]*.pem")
        ]
        return sorted(found, key=lambda issued: issued.generation)

    def add(self, issued: Issued) -> None:
        path = self._holder(issued.name) / f"{issued.generation}.pem"
        files.write(path, issued.certificate.public_bytes(PEM))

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
