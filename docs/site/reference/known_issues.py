"""The page of known issues, from the marks of the tests that are expected to fail.

A mark is a string that begins "known issue W12: ". One of a bug's marks goes on with whole
sentences, which the page shows. Any others go on in lower case.
"""

import ast
import re
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).parents[3]
CLASSES = {
    "L": "Lost data",
    "W": "Wrong answers",
    "S": "Security",
    "H": "Hangs and wrong refusals",
    "B": "Other broken promises",
}
INTRODUCTION = """# Known issues

These are the faults that we know of. Each test that is linked here shows its fault, and is
expected to fail. [The journal](../journal/README.md) has what was tried for each.
Limits that have no fix are in [the guarantees](guarantees.md).

`make references` writes this page from the tests' marks.
"""
_MARK = re.compile(r"known issue (K?[LWSHB]\d+): (.*)", re.S)


class Mark(NamedTuple):
    bug: str
    text: str
    shown_by: str


def _strings(source: Path) -> list[str]:
    text = source.read_text("utf-8")
    if "known issue" not in text:
        return []
    if source.suffix == ".go":
        return re.findall(r'"((?:[^"\\\n]|\\.)*)"', re.sub(r'" \+\s*"', "", text))
    constants = (node for node in ast.walk(ast.parse(text)) if isinstance(node, ast.Constant))
    return [constant.value for constant in constants if isinstance(constant.value, str)]


def _marks() -> Iterator[Mark]:
    patterns = ("internal/**/*_test.go", "tests/**/*_test.go", "tests/**/test_*.py")
    for source in sorted(source for pattern in patterns for source in ROOT.glob(pattern)):
        link = f"[{source.name}](../{source.relative_to(ROOT)})"
        for found in filter(None, map(_MARK.fullmatch, _strings(source))):
            yield Mark(found[1], found[2], link)
    untested = tomllib.loads((ROOT / "tests/untested-issues.toml").read_text("utf-8"))
    for bug, entry in untested.items():
        yield Mark(bug, entry["text"], f"`{entry['command']}`" if "command" in entry else "Nothing")


def _row(bug: str, marks: list[Mark]) -> str:
    texts = [mark.text for mark in marks]
    sentences = dict.fromkeys([text for text in texts if text.endswith(".")] or texts[:1])
    shown_by = dict.fromkeys(mark.shown_by for mark in marks)
    return f"| {bug} | {' '.join(sentences)} | {', '.join(shown_by)} |"


def page() -> str:
    by_bug = defaultdict(list)
    for mark in _marks():
        by_bug[mark.bug].append(mark)
    bugs = sorted(by_bug, key=lambda bug: (bug.rstrip("0123456789"), len(bug), bug))
    lines = [INTRODUCTION]
    for letter, heading in CLASSES.items():
        if rows := [_row(bug, by_bug[bug]) for bug in bugs if bug.removeprefix("K")[0] == letter]:
            lines += [f"## {heading}\n", "| Bug | What happens | Shown by |", "|---|---|---|"]
            lines += [*rows, ""]
    return "\n".join(lines)
