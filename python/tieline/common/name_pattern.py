"""Names with placeholders, as in `gas({unit}_{t})`, so that one line can serve many units."""

import re
from collections.abc import Iterable, Iterator

PERIOD = "{t}"  # takes the place of the period's number in the name of a model file's series
NEGATIVE = "{-t}"  # and this that of a number whose minus sign the name has lost
_PLACEHOLDER = re.compile(r"(\{(?!t\})(?:[A-Za-z]\w*|-t)\})", re.ASCII)


def matches(pattern: str, names: Iterable[str]) -> Iterator[tuple[str, dict[str, str]]]:
    """Each name that fits, with the text for which each placeholder stands."""
    parts = _PLACEHOLDER.split(pattern)
    expression, seen = re.escape(parts[0]), list[str]()
    for placeholder, text in zip(parts[1::2], parts[2::2], strict=True):
        if placeholder in seen:
            expression += f"(?:\\{seen.index(placeholder) + 1})"
        else:
            expression += "([0-9]+)" if placeholder == NEGATIVE else "([^{}]+)"
            seen.append(placeholder)
        expression += re.escape(text)
    for match in filter(None, map(re.compile(expression).fullmatch, names)):
        yield match[0], dict(zip(seen, match.groups(), strict=True))


def placeholders(pattern: str) -> int:
    return len(_PLACEHOLDER.findall(pattern))


def filled(pattern: str, texts: dict[str, str]) -> str:
    return _PLACEHOLDER.sub(lambda match: texts.get(match[0], match[0]), pattern)
