"""JSON documents: strict reading, merge patches, and errors that name the right file."""

import codecs
import json
import math
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self, TypeVar

from pydantic import BaseModel, ValidationError

from tieline.common.files import replacing
from tieline.common.known_fields import COMMENT_PREFIX, dotted, mistaken_removals
from tieline.study.errors import FieldError, InputError

Parsed = TypeVar("Parsed")

# In an object of a patch, this says that it replaces the old one and is not merged into it.
REPLACES_WHOLE = "x-replaces_whole"

_REPEATED = object()  # stands in for the value of a key that its object has twice


@dataclass(frozen=True)
class Source:
    """A file's bytes, with the name by which errors call it."""

    name: str
    content: bytes

    @classmethod
    def read(cls, path: Path) -> Self:
        """Windows programs begin UTF-8 with a mark, which is no part of the document."""
        try:
            return cls(str(path), path.read_bytes().removeprefix(codecs.BOM_UTF8))
        except OSError as error:
            raise InputError(str(path), "", f"cannot be read: {error.strerror}") from None

    def decode(self) -> dict[str, Any]:
        """Decode one JSON object, refusing the repeated keys, NaN and Infinity that json takes."""
        suspect = False

        def constant(token: str) -> float:
            nonlocal suspect
            suspect = True
            return float(token)

        def members(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
            nonlocal suspect
            found = dict(pairs)
            if len(found) < len(pairs):
                suspect, found = True, {}
                for key, value in pairs:
                    found[key] = _REPEATED if key in found else value
            return found

        try:
            text = self.content.decode("utf-8-sig")
            document = json.loads(text, parse_constant=constant, object_pairs_hook=members)
            if suspect:
                _raise_at_fault(document)
        except FieldError as error:
            raise InputError(self.name, dotted(error.path), str(error)) from None
        except UnicodeDecodeError as error:
            raise InputError(self.name, "", not_utf8(error)) from None
        except json.JSONDecodeError as error:
            raise InputError(self.name, "", _not_json(error)) from None
        except (ValueError, RecursionError) as error:
            raise InputError(self.name, "", f"is not valid JSON: {error}") from None
        if not isinstance(document, dict):
            raise InputError(self.name, "", "must hold a JSON object")
        return document


def not_utf8(error: UnicodeDecodeError) -> str:
    line = 1 + error.object.count(b"\n", 0, error.start)
    return f"is not UTF-8 text (line {line}): save it with that encoding"


def _not_json(error: json.JSONDecodeError) -> str:
    before, rest = error.doc[: error.pos].rstrip(), error.doc[error.pos :].lstrip()
    if not before and not rest:
        return "is not valid JSON: the file is empty"
    advice = ""
    if rest.startswith(("//", "/*", "#")):
        advice = f". JSON has no comments: use a key that begins with {COMMENT_PREFIX}"
    elif before.endswith(",") and rest.startswith(("}", "]")):
        advice = ". Remove the comma before that bracket"
    return f"is not valid JSON: {error}{advice}"


def merge_patch(target: Any, patch: Any) -> Any:
    """Apply a JSON Merge Patch (RFC 7386), changing neither argument."""
    if not isinstance(patch, dict):
        return patch
    if REPLACES_WHOLE in patch:
        return {key: value for key, value in patch.items() if key != REPLACES_WHOLE}
    old = target if isinstance(target, dict) else {}
    merged = old | {key: merge_patch(old.get(key), value) for key, value in patch.items()}
    return {key: value for key, value in merged.items() if value is not None or key not in patch}


def parse(
    validate: Callable[[dict[str, Any]], Parsed], source: Source, patch: Source | None = None
) -> Parsed:
    """Validate a patched document. A fault is the patch's unless the file alone has it too."""
    document = source.decode()
    if patch is None:
        return validated(validate, document, source.name)
    try:
        return validated(validate, merge_patch(document, patch.decode()), patch.name)
    except RecursionError:
        raise InputError(patch.name, "", "is nested too deeply") from None
    except InputError as patched:
        try:
            validated(validate, document, source.name)
        except InputError as alone:
            if (alone.field, alone.reason) == (patched.field, patched.reason):
                raise alone from None
        raise


def list_lengths(value: object) -> Iterator[int]:
    """The length of each list of numbers in a document. A PyPSA series may have gaps."""
    if isinstance(value, dict):
        for key, item in value.items():
            yield from () if key.startswith(COMMENT_PREFIX) else list_lengths(item)
    elif isinstance(value, list) and all(isinstance(item, int | float | None) for item in value):
        yield len(value)
    elif isinstance(value, list):
        for item in value:
            yield from list_lengths(item)


def check_removals(model: type[BaseModel] | None, source: Source, patch: Source) -> None:
    """Raise InputError if a null in the patch is misspelt, and so would remove nothing."""
    if b"null" not in patch.content:  # This spares most patches a second reading of the file.
        return
    for fault in mistaken_removals(model, source.decode(), patch.decode()):
        raise InputError(patch.name, dotted(fault.path), fault.reason)


def write_json(path: Path, document: object) -> None:
    write_whole(path, json.dumps(document, allow_nan=False).encode())


def write_whole(path: Path, encoded: bytes) -> None:
    """Write a private document so that a reader finds the old file or the new one, never a part."""
    _write(path, encoded + b"\n", private=True)


def is_public(name: str) -> bool:
    """Whether a path in a study is the grid's, or a scenario's patch on it."""
    return re.fullmatch(r"(scenarios/[^/]+/)?grid\.json", name) is not None


def write_in_study(folder: Path, name: str, content: bytes) -> None:
    """Write a study's file, which is private unless it is known to be public."""
    if any(step in ("", ".", "..") for step in name.split("/")):
        raise InputError(str(folder), "", f"cannot have a file named {name!r}")
    _write(folder / name, content, private=not is_public(name))


def _write(path: Path, content: bytes, *, private: bool) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with replacing(path, private=private) as partial:
        partial.write_bytes(content)


def validated(
    validate: Callable[[dict[str, Any]], Parsed], document: dict[str, Any], file: str
) -> Parsed:
    """Turn a fault that `validate` finds into an InputError that names the file."""
    try:
        return validate(document)
    except FieldError as error:
        raise InputError(file, dotted(error.path), str(error)) from None
    except ValidationError as errors:
        first = errors.errors(include_url=False, include_input=True)[0]
        cause = first.get("ctx", {}).get("error")
        if isinstance(cause, FieldError):
            raise InputError(file, dotted(first["loc"] + cause.path), str(cause)) from None
        reason = _REASONS.get(first["type"], first["msg"].replace("Input should", "must"))
        if first["type"] in ("int_type", "float_type") and isinstance(first["input"], str):
            reason += ", without quotation marks"
        raise InputError(file, dotted(first["loc"]), reason) from None


_REASONS = {
    "missing": "is missing",
    "model_type": "must be an object",
    "dict_type": "must be an object",
    "too_short": "must not be empty",
}


def _raise_at_fault(value: object, *path: str | int) -> None:
    if value is _REPEATED:
        raise FieldError("appears twice", *path)
    if isinstance(value, float) and not math.isfinite(value):
        raise FieldError("must be a finite number", *path)
    if isinstance(value, dict | list):
        for step, child in value.items() if isinstance(value, dict) else enumerate(value):
            _raise_at_fault(child, *path, step)
