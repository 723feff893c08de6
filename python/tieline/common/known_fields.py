"""Finding the fields of a JSON document that its model does not have.

A misspelt field must be an error, because the file would otherwise say less than its author thinks.
Pydantic can forbid such fields, but it cannot check a merge patch, suggest the right name, or allow
comments. This module imports no NumPy, since a worker's supervising process uses it too.
"""

from collections.abc import Collection, Iterator, Mapping
from difflib import get_close_matches
from functools import cache
from typing import Any, NamedTuple, get_args, get_origin

from pydantic import BaseModel

COMMENT_PREFIX = "x-"

Steps = tuple[str | int, ...]


class Fault(NamedTuple):
    """What is wrong with a field, and the keys and indices that lead to it."""

    reason: str
    path: Steps


class _Part(NamedTuple):
    """A field that holds another model: directly, in a list, or in a table of them by name."""

    model: type[BaseModel]
    by_name: bool


def unknown_fields(model: type[BaseModel], document: object, path: Steps = ()) -> Iterator[Fault]:
    """The faults at every depth. A value of the wrong type is left for the model to refuse."""
    if isinstance(document, list):
        for index, item in enumerate(document):
            if isinstance(item, dict):
                yield from unknown_fields(model, item, (*path, index))
    if not isinstance(document, dict):
        return
    fields = _fields(model)
    for key, value in document.items():
        if key not in fields:
            if reason := _objection(model, key):
                yield Fault(reason, (*path, key))
        elif (part := fields[key]) and not part.by_name:
            yield from unknown_fields(part.model, value, (*path, key))
        elif part and isinstance(value, dict):
            for name, item in value.items():
                yield from unknown_fields(part.model, item, (*path, key, name))


def mistaken_removals(
    model: type[BaseModel] | None, target: object, patch: object, path: Steps = ()
) -> Iterator[Fault]:
    """The nulls of a merge patch that remove nothing, and do not name an optional field either.

    They leave no trace in the patched document. Without a model, every key counts as a name.
    """
    if not isinstance(patch, dict):
        return
    old = target if isinstance(target, dict) else {}
    fields = _fields(model) if model else {}
    for key, value in patch.items():
        here = (*path, key)
        if value is None and key not in old and key not in fields:
            if reason := _objection(model, key) if model else _absence(key, old):
                yield Fault(reason, here)
        elif not model:
            yield from mistaken_removals(None, old.get(key), value, here)
        elif (part := fields.get(key)) and not part.by_name:
            yield from mistaken_removals(part.model, old.get(key), value, here)
        elif part and isinstance(value, dict):
            yield from _mistaken_in_table(part.model, old.get(key), value, here)


def _mistaken_in_table(
    model: type[BaseModel], target: object, patch: dict[str, Any], path: Steps
) -> Iterator[Fault]:
    old = target if isinstance(target, dict) else {}
    for name, item in patch.items():
        if item is None and name not in old and (reason := _absence(name, old)):
            yield Fault(reason, (*path, name))
        yield from mistaken_removals(model, old.get(name), item, (*path, name))


def suggestion(word: str, known: Collection[str]) -> str:
    """The end of an error's text, which names what was probably meant. It may be empty."""
    by_lower = {name.lower(): name for name in known}
    longer = sorted(name for name in by_lower if word and name.startswith(word.lower()))
    close = longer or get_close_matches(word.lower(), by_lower, n=1, cutoff=0.7)
    return f"; did you mean {' or '.join(repr(by_lower[n]) for n in close[:2])}?" if close else ""


def dotted(path: Steps) -> str:
    """A path as errors write it, such as `ties.link.limit_mw[3]`."""
    steps = (f"[{step}]" if isinstance(step, int) else "." + (step or '""') for step in path)
    return "".join(steps).removeprefix(".").encode(errors="backslashreplace").decode()


def _objection(model: type[BaseModel], key: str) -> str:
    """Why a key that is not one of the model's fields is refused, or nothing if it is allowed."""
    if key.startswith(COMMENT_PREFIX) or key in getattr(model, "ignored_fields", ()):
        return ""
    hint = suggestion(key, _fields(model)) or f"; the fields here are {', '.join(_fields(model))}"
    return f"is an unknown field{hint}"


def _absence(name: str, present: Collection[str]) -> str:
    if name.startswith(COMMENT_PREFIX):
        return ""
    return f"cannot be removed, because the file does not have it{suggestion(name, present)}"


@cache
def _fields(model: type[BaseModel]) -> Mapping[str, _Part | None]:
    """By the names that they have in a file."""
    return {f.alias or name: _part(f.annotation) for name, f in model.model_fields.items()}


def _part(annotation: object) -> _Part | None:
    if isinstance(annotation, type) and issubclass(annotation, BaseModel):
        return _Part(annotation, by_name=False)
    for inner in filter(None, map(_part, get_args(annotation))):
        return _Part(inner.model, inner.by_name or get_origin(annotation) is dict)
    return None
