"""docs/commands.md, from the parsers of `tieline` and `tielined`."""

import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path
from typing import Any, Literal, get_args, get_origin

from tieline.cli.app import app
from typer.main import get_command

from docs.site.reference.markdown import bullets, document, names, paragraph

_INTRODUCTION = """
`tieline COMMAND --help` prints the same as this page, and `tieline --version` prints the release.
Every `tieline` command takes `--json`, and then prints one JSON object. Where `--dir DIR` is
required, it is your credentials folder or a local cluster's folder, and `TIELINE_DIR` can give it
instead. An option that is followed by `...` can be repeated.
"""
_PLACEHOLDERS = {int: "N", float: "NUMBER", Path: "PATH"}


def page() -> str:
    blocks = ["# Commands", paragraph(_INTRODUCTION), *_tieline(), *_tielined()]
    return document("the commands' help texts", blocks)


def walk(command: Any, *words: str) -> Iterator[tuple[str, Any]]:
    """Each command that can be run, with the words that name it."""
    if hasattr(command, "commands"):
        for name, child in command.commands.items():
            yield from walk(child, *words, name)
    else:
        yield " ".join(words), command


def _tieline() -> Iterator[str]:
    root: Any = get_command(app)
    first_use: dict[str, str] = {}
    for panel, members in groupby(root.commands.values(), lambda member: member.rich_help_panel):
        yield f"## {panel}"
        for name, command in (leaf for member in members for leaf in walk(member, member.name)):
            usage = [_spelling(p) for p in command.params if p.required or _is_argument(p)]
            yield from _description(f"tieline {name}", usage, command.help)
            yield bullets(_parameters(name, command, first_use))


def _parameters(name: str, command: Any, first_use: dict[str, str]) -> Iterator[str]:
    """One that several commands share is explained under the first of them."""
    shared = defaultdict(list)
    for parameter in command.params:
        if "--json" in parameter.opts or parameter.envvar == "TIELINE_DIR":
            continue
        entry = f"`{_spelling(parameter)}`: {_quoted(parameter.help)}"
        if get_origin(kind := parameter.type_descriptor.annotation) is Literal:
            entry += f" Choices: {names(get_args(kind))}."
        if parameter.default and parameter.show_default:
            default = parameter.opts[0] if parameter.default is True else parameter.default
            entry += f" Default: `{default}`."
        if first_use.setdefault(entry, name) == name:
            yield entry
        elif not _is_argument(parameter):
            shared[first_use[entry]].append(_spelling(parameter).split()[0])
    for other, spellings in shared.items():
        yield f"{names(spellings)}: see [{other}](#tieline-{other.replace(' ', '-')})."


def _is_argument(parameter: Any) -> bool:
    return bool(parameter.param_type_name == "argument")


def _spelling(parameter: Any) -> str:
    if _is_argument(parameter):
        word: str = parameter.metavar or parameter.name.upper()
        return word if parameter.required or word.startswith("[") else f"[{word}]"
    flag = "/".join(parameter.opts + parameter.secondary_opts)
    if parameter.is_flag:
        return flag
    kind = parameter.type_descriptor.annotation
    value = parameter.metavar or _PLACEHOLDERS.get(kind, flag[2:].upper())
    return f"{flag} {value}{'...' if parameter.multiple else ''}"


def _tielined() -> Iterator[str]:
    yield "## The daemon"
    for name in re.findall(r"^  (?!help|completion|tielined)(\w+) ", _daemon_help(), re.M):
        text, _, rest = _daemon_help(name).partition("\n\nUsage:\n")
        usage = re.findall(r"\b[A-Z]+\b", rest.partition("\n")[0])
        yield from _description(f"tielined {name}", usage, text)
        flags = re.findall(r"^ +(--\S+(?: \w+)?)  +(.)(.*)", rest, re.M)
        yield bullets(f"`{flag}`: {first.upper()}{others}." for flag, first, others in flags)


def _daemon_help(*words: str) -> str:
    daemon = Path(sys.executable).with_name("tielined")
    return subprocess.check_output([daemon, *words, "--help"], encoding="utf-8")


def _description(command: str, usage: list[str], text: str) -> Iterator[str]:
    yield f"### {command}"
    if usage:
        yield f"`{command} {' '.join(usage)}`"
    yield from map(paragraph, _quoted(text).split("\n\n"))


def _quoted(text: str) -> str:
    """Sets the options that a help text mentions as code."""
    return re.sub(r"`[^`]*`|(--[a-z-]+)", lambda m: f"`{m[1]}`" if m[1] else m[0], text)
