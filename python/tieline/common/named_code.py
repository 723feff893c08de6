"""Which code may be imported. To import a module is to run it, so no file that travels decides."""

import os
from contextlib import chdir
from importlib import import_module
from importlib.machinery import PathFinder
from importlib.util import find_spec
from pathlib import Path
from types import ModuleType

_named_solvers: set[str] = set()


def allow_solver(name: str) -> None:
    """Note a solver that an option or a node's own configuration names."""
    _named_solvers.add(name)


def is_named(solver: str) -> bool:
    """Whether the user has named this `module:Class`, or the folder that its module is in."""
    if solver in _named_solvers:
        return True
    module, _, attribute = solver.partition(":")
    parts = module.split(".")
    if "__main__" in parts or not all(map(str.isidentifier, [*parts, attribute])):
        return False
    # Python takes an empty entry for the current folder, which nobody means by `$UNSET:folder`.
    folders = [entry for entry in os.environ.get("PYTHONPATH", "").split(os.pathsep) if entry]
    # Looking for a module imports its package, so each package is judged before its contents.
    return all(_comes_from(folders, parts[:depth]) for depth in range(1, len(parts) + 1))


def _comes_from(folders: list[str], parts: list[str]) -> bool:
    """Whether an import would run the file in these folders, and no other of the same name."""
    places = [str(Path(folder, *parts[:-1]).absolute()) for folder in folders]
    if not (named := PathFinder.find_spec(parts[-1], places)):
        return False
    # A study that was unpacked below a named folder is not part of what the user named.
    if any(Path(place, parts[-1], "grid.json").exists() for place in places):
        return False
    try:
        found = find_spec(".".join(parts))
    except (ImportError, ValueError):
        return False
    if found is None or named.origin is None:
        # A folder without __init__.py has no code, but gives way to any module of its name.
        return found is not None and found.origin is None
    return found.origin is not None and Path(found.origin).resolve() == Path(named.origin).resolve()


def import_without_settings(library: str, settings_file: str) -> ModuleType:
    """Import a library that would obey a file in or above the current folder.

    That folder may be a study's, and such a file can name modules to import or pickles to load.
    """
    if not any(os.access("../" * up + settings_file, os.F_OK) for up in range(_depth())):
        return import_module(library)
    with chdir("/"):
        return import_module(library)


def _depth() -> int:
    try:
        return len(Path.cwd().parts)
    except OSError:  # The folder has been deleted.
        return 0
