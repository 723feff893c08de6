"""Which code may be imported. To import a module is to run it, so no file that travels decides."""

import os
from contextlib import chdir
from importlib import import_module
from importlib.machinery import PathFinder
from importlib.util import find_spec
from pathlib import Path
from types import ModuleType

# One library imports another, as PyPSA does matplotlib, so each is kept from the files of all.
_SETTINGS_FILES = (".env", ".numba_config.yaml", "matplotlibrc")

_named_solvers: set[str] = set()


def allow_solver(name: str) -> None:
    """Note a solver that an option or a node's own configuration names."""
    if not name.isidentifier():  # A word such as `default` is a built-in solver, and no module.
        _named_solvers.add(name)


def is_named(solver: str) -> bool:
    """Whether the user has named this `module:Class`, or the folder that its module is in."""
    if solver in _named_solvers:
        return True
    module, _, attribute = solver.partition(":")
    parts = module.split(".")
    if "__main__" in parts or not all(map(str.isidentifier, [*parts, attribute])):
        return False
    folders = named_folders()
    # Looking for a module imports its package, so each package is judged before its contents.
    return all(_comes_from(folders, parts[:depth]) for depth in range(1, len(parts) + 1))


def named_folders() -> list[str]:
    """The folders on PYTHONPATH, by their absolute paths."""
    # Python takes an empty entry for the current folder, which nobody means by `$UNSET:folder`.
    entries = os.environ.get("PYTHONPATH", "").split(os.pathsep)
    return [str(Path(entry).absolute()) for entry in entries if entry]


def _comes_from(folders: list[str], parts: list[str]) -> bool:
    """Whether an import would run the file in these folders, and no other of the same name."""
    places = [str(Path(folder, *parts[:-1])) for folder in folders]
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


def import_without_settings(library: str) -> ModuleType:
    """Import a library that would obey a file in or above the current folder.

    That folder may be a study's, and such a file can name modules to import or pickles to load.
    """
    places = ["../" * up + name for up in range(_depth()) for name in _SETTINGS_FILES]
    if not any(os.access(place, os.F_OK) for place in places):
        return import_module(library)
    with chdir("/"):
        return import_module(library)


def _depth() -> int:
    try:
        return len(Path.cwd().parts)
    except OSError:  # The folder has been deleted.
        return 0
