"""What the file of an own model states, because no rule can read it from the model.

`shedding` is Tieline's key in every own format. It has the series of a plan that are shed load,
each with the MW in one of its units. journal/stated-meaning.md has the reasons.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any, NamedTuple, Protocol, TypeVar, runtime_checkable

from tieline.common.known_fields import suggestion
from tieline.common.name_pattern import matches, placeholders
from tieline.study.errors import FieldError
from tieline.study.fields import Model, Positive

Value = TypeVar("Value")

_EXAMPLES = {"pypsa": "generators/NAME/p", "model-file": "NAME_{t}"}


class Question(NamedTuple):
    """A key that a file must have, and why, with the line to add."""

    key: str
    advice: str


@runtime_checkable
class Asks(Protocol):
    """An own solver whose format has further statements."""

    def questions(self, *, has_times: bool) -> Iterator[Question]: ...


class _Shedding(Model):
    shedding: dict[str, Positive] | None = None


def check_stated(document: dict[str, Any], engine: object, *, has_times: bool) -> None:
    """Raise FieldError with all the lines that a file lacks for new plans."""
    questions = [*engine.questions(has_times=has_times)] if isinstance(engine, Asks) else []
    if _Shedding.model_validate(document).shedding is None and (need := _need(document)):
        example = _EXAMPLES.get(document["solver"], "NAME")
        advice = (
            f"is missing, and {need} needs to know which of the plan's series are shed load. Add "
            f'"shedding": {{"{example}": 1}}, with the MW in one unit of each, or "shedding": {{}} '
            "if there is none"
        )
        questions.append(Question("shedding", advice))
    if questions:
        reason = ".\n".join(f"{key}: {advice}" for key, advice in questions)
        raise FieldError(reason.partition(": ")[2], questions[0].key)


def _need(document: dict[str, Any]) -> str:
    if document.get("standing_vote"):
        return "a standing vote"
    has_stores = document.get("stores") or document.get("storage_units")
    return "an area with stores" if has_stores and document["solver"] in _EXAMPLES else ""


def lists_shedding(document: dict[str, Any]) -> bool:
    return bool(_Shedding.model_validate(document).shedding)


def shedding_among(
    document: dict[str, Any], series: Collection[str], *, must_fit: bool = True
) -> dict[str, float] | None:
    """For those of these series that are shed load, the MW in a unit. None means not known."""
    stated = _Shedding.model_validate(document).shedding
    if stated is None:
        return None
    if must_fit:
        check_fits(stated, series, "shedding")
    return {name: mw for name, (mw, _) in expanded(stated, series, "shedding").items()}


def check_fits(
    stated: Iterable[str], names: Collection[str], key: str, what: str = "series"
) -> None:
    """A misspelt name would state nothing."""
    for pattern in stated:
        if pattern not in names and not any(matches(pattern, names)):
            raise FieldError(f"is no {what} of the model{suggestion(pattern, names)}", key, pattern)


def expanded(
    stated: Mapping[str, Value], names: Collection[str], key: str
) -> dict[str, tuple[Value, dict[str, str]]]:
    """A statement by name, with its placeholders' texts. That with the fewest of them counts."""
    found: dict[str, tuple[Value, dict[str, str]]] = {}
    counts: dict[str, int] = {}
    for pattern in sorted(stated, key=placeholders):
        count = 0 if pattern in names else placeholders(pattern)
        for name, texts in matches(pattern, names if count else [pattern] * (pattern in names)):
            if counts.get(name) == count:
                raise FieldError(f"fits {name}, as another pattern does", key, pattern)
            found.setdefault(name, (stated[pattern], texts))
            counts.setdefault(name, count)
    return found
