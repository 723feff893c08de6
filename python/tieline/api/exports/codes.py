"""Energy Identification Codes (EIC), by which a market document names parties, areas and ties."""

import hashlib
import re
from pathlib import Path
from typing import Annotated

from pydantic import AfterValidator

from tieline.study import InputError
from tieline.study.documents import Source, parse
from tieline.study.errors import FieldError
from tieline.study.fields import Model

_LENGTH = 16
_ALPHABET = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ-"


def check_eic(code: str) -> str:
    """The last character is a check on the others: ENTSO-E's EIC reference manual."""
    if not re.fullmatch("[0-9A-Z-]{15}[0-9A-Z]", code):
        raise FieldError("is not an EIC, which has 16 capitals, digits or hyphens")
    total = sum(_ALPHABET.index(sign) * (_LENGTH - i) for i, sign in enumerate(code[:-1]))
    if code[-1] != _ALPHABET[36 - (total - 1) % 37]:
        raise FieldError("is not an EIC: its last character does not match the others")
    return code


Eic = Annotated[str, AfterValidator(check_eic)]


class _CodesFile(Model):
    coordinator: Eic
    operators: dict[str, Eic]
    areas: dict[str, Eic]
    ties: dict[str, Eic]


class Codes:
    """Placeholders made of our own names. They fit the schema, and no real receiver knows them."""

    def coordinator(self) -> str:
        return "tieline"

    def of(self, kind: str, name: str) -> str:
        """The kind is "operators", "areas" or "ties"."""
        if len(name) <= (60 if kind == "ties" else _LENGTH):
            return name
        return f"{name[:9]}-{hashlib.sha256(name.encode()).hexdigest()[:6]}"


class RegisteredCodes(Codes):
    """Real codes, from a file."""

    def __init__(self, path: Path) -> None:
        self._path, self._file = path, parse(_CodesFile.from_document, Source.read(path))

    def coordinator(self) -> str:
        return self._file.coordinator

    def of(self, kind: str, name: str) -> str:
        codes: dict[str, str] = getattr(self._file, kind)
        if name not in codes:
            raise InputError(str(self._path), f"{kind}.{name}", "is missing")
        return codes[name]
