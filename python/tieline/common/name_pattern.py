"""Names with placeholders, as in `gas({unit}_{t})`, so that one line can serve many units."""

import re
from collections.abc import Iterable, Iterator

PERIOD = "{t}"  # takes the place of the period's number in the name of a model file's series
_PLACEHOLDER = re.compile(r"\{(?!t\})([A-Za-z]\w*)\}", re.ASCII)


def matches(pattern: str, names: Iterable[str]) -> Iterator[tuple[str, dict[str, str]]]:
    """Each name that fits, with the text for which each placeholder stands."""
    expression, seen = "", set()
    for place, part in enumerate(_PLACEHOLDER.split(pattern)):
        if place % 2 == 0:
            expression += re.escape(part)
        else:
            expression += f"(?P={part})" if part in seen else f"(?P<{part}>[^{{}}]+)"
            seen.add(part)
    found = map(re.compile(expression).fullmatch, names)
    return ((match[0], match.groupdict()) for match in found if match)


def has_placeholder(pattern: str) -> bool:
    return bool(_PLACEHOLDER.search(pattern))


def filled(pattern: str, texts: dict[str, str]) -> str:
    return _PLACEHOLDER.sub(lambda match: texts.get(match[1], match[0]), pattern)
