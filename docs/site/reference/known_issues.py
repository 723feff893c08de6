"""The README's list of known issues, from the marks of the tests that are expected to fail.

A mark is a string that begins "known issue W12: ". If the bug's name does not tell its class, the
class follows it: "known issue U8 (W): ". One of a bug's marks goes on with whole sentences, which
the list shows. Any others go on in lower case.
"""

import ast
import re
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).parents[3]
UNFOLDED = {"L": "Lost data", "W": "Wrong answers", "S": "Leaks and access"}
FOLDED = {"H": "Crashes, hangs and wrong refusals", "B": "Other broken promises"}
HEADING = "## Known issues\n"
INTRODUCTION = """\
These are the faults that we know of. A linked test shows its fault, and is expected to fail.
[The journal](journal/README.md) has what was tried, and [the guarantees](docs/guarantees.md) have
the limits that have no fix. `make references` writes this list from the tests' marks.
"""
_NAME = re.compile(r"K?(?P<letter>[LWSHB])\d+|(?P<bare>U\d+) \((?P<stated>[LWSHB])\)")
_MARK = re.compile(r"known issue (?P<name>[A-Z]+\d+(?: \(\w\))?): (?P<text>.*)", re.S)


class Bug(NamedTuple):
    letter: str
    name: str

    @classmethod
    def named(cls, name: str) -> "Bug":
        if not (found := _NAME.fullmatch(name)):
            raise ValueError(f"known issue {name} lacks its class, as in W12 or U8 (W)")
        return cls(found["letter"] or found["stated"], found["bare"] or name)


class Mark(NamedTuple):
    bug: Bug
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
        link = f"[Test]({source.relative_to(ROOT)})."
        for found in filter(None, map(_MARK.fullmatch, _strings(source))):
            yield Mark(Bug.named(found["name"]), found["text"], link)
    untested = tomllib.loads((ROOT / "tests/untested-issues.toml").read_text("utf-8"))
    for name, entry in untested.items():
        shown_by = "[Command](tests/untested-issues.toml)." if "command" in entry else "No test."
        yield Mark(Bug.named(name), entry["text"], shown_by)


def _line(bug: Bug, marks: list[Mark]) -> str:
    texts = [mark.text for mark in marks]
    sentences = dict.fromkeys([text for text in texts if text.endswith(".")] or texts[:1])
    shown_by = dict.fromkeys(mark.shown_by for mark in marks)
    return " ".join([f"- **{bug.name}.**", *sentences, *shown_by])


def _section() -> str:
    by_bug = defaultdict(list)
    for mark in _marks():
        by_bug[mark.bug].append(mark)
    bugs = sorted(by_bug, key=lambda bug: (bug.name.rstrip("0123456789"), len(bug.name), bug.name))
    parts = [HEADING, INTRODUCTION]
    for letter, title in (UNFOLDED | FOLDED).items():
        if not (lines := [_line(bug, by_bug[bug]) for bug in bugs if bug.letter == letter]):
            continue
        listed = "\n".join(lines) + "\n"
        if letter in UNFOLDED:
            parts += [f"### {title}\n", listed]
        else:
            summary = f"<summary>{title} ({len(lines)})</summary>"
            parts += [f"<details markdown>\n{summary}\n", listed, "</details>\n"]
    return "\n".join(parts)


def readme() -> str:
    """The README, which ends with the list."""
    return (ROOT / "README.md").read_text("utf-8").partition(HEADING)[0] + _section()
