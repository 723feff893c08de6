"""The file in a study's folder that names the loads which the folder descends from.

Only the groups know what each load had, so the file stays true after an interrupted load or a
restore. It is not hidden, because `cp folder/*` must take it along with the files that it is about.
"""

import re
import secrets
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path, PurePosixPath
from typing import Self

from tieline.client import BadRequestError
from tieline.common import files

NAME = "tieline-loads.txt"

_HEADER = (
    "# The loads that this folder descends from, as `tieline load` noted them. Copy this file\n"
    "# with the folder, but keep it out of version control.\n"
)
_LINE = re.compile(r"([0-9a-f]{16}!?) (coordinator|area .+)")
# For each group. After a restore, the last load that the backup has must still be among them.
_KEPT = 1000


def _group(area: str | None) -> str:
    return f"area {area}" if area else "coordinator"


@dataclass(frozen=True)
class Note:
    """A load as its folder has noted it."""

    id: str
    at_ns: int


@dataclass(frozen=True)
class Lineage:
    folder: Path
    ids: dict[str, list[str]]  # by group, oldest first
    made_ns: dict[str, int]  # by the paths of files and folders

    @classmethod
    def read(cls, folder: Path) -> Self:
        """Read it before the study's files, so that it never claims more than they have."""
        path, ids = folder / NAME, dict[str, list[str]]()
        try:
            text = path.read_text("utf-8-sig", "replace")
        except (FileNotFoundError, NotADirectoryError, PermissionError):
            text = ""
        for number, line in enumerate(text.split("\n"), 1):
            if found := _LINE.fullmatch(line):
                ids.setdefault(found[2], []).append(found[1])
            elif line.strip() and not line.startswith("#"):
                raise BadRequestError(f"{path}: line {number}: is damaged: delete that line")
        return cls(folder, ids, _made_ns(folder))

    def of(self, area: str | None) -> list[str]:
        return _shortened(self.ids.get(_group(area), []))

    def parts_made_ns(self, area: str | None) -> dict[str, int]:
        """As in `LoadFolderRequest`. A part is as new as the newest of its files."""
        made = defaultdict[str, int](int)
        for name, at in self.made_ns.items():
            path = PurePosixPath(name)
            if path.parent.name == "areas":  # A model file may have any name.
                is_own = area and (path.stem == area or path.suffix != ".json")
                parts = [f"{path.parent}/{area}.json"] if is_own else []
            elif path.name == "grid.json":  # An area accepts the scenarios' ties with the grid's.
                parts = ["grid.json" if area or name == "grid.json" else str(path.parent)]
            else:  # Only a folder shows that something has been deleted.
                parts = ["", name] if path.parent.name == "scenarios" and not area else [""]
            for part in parts:
                made[part] = max(made[part], at)
        return made

    def extend(self, areas: Iterable[str | None], *, replaces: bool) -> Note:
        """Notes a load at some groups before it is made. The id is empty if it cannot."""
        new = secrets.token_hex(8) + "!" * replaces
        unnoted = Note("", max(self.made_ns.values(), default=0))
        try:
            with files.locked_folder(self.folder):
                ids = self.read(self.folder).ids  # Another party may be loading it too.
                if any(own[-1] not in ids.get(group, ()) for group, own in self.ids.items()):
                    return unnoted  # Another copy has taken the folder's place.
                for area in areas:
                    ids.setdefault(_group(area), []).append(new)
                lines = (f"{each} {group}\n" for group in ids for each in _shortened(ids[group]))
                files.write(self.folder / NAME, "".join([_HEADER, *lines]).encode(), noted=False)
                return Note(new, (self.folder / NAME).stat().st_mtime_ns)
        except OSError:
            return unnoted


def _made_ns(folder: Path) -> dict[str, int]:
    """Renaming a folder changes none of its files' times, and any copy has new times of change.

    In a copy of a loaded folder, a file has also been made no later than its last edit. Other
    folders' times of modification are not believed, since archives and build tools set them.
    """
    copied, made = 0, {}
    with suppress(OSError):
        copied = (folder / NAME).stat().st_ctime_ns
    within = ("grid.json", "areas/*", "scenarios", "scenarios/**/*")
    for path in (folder, *(path for pattern in within for path in folder.glob(pattern))):
        with suppress(OSError):  # It may be another party's.
            made[path.relative_to(folder).as_posix()] = max(
                min(copied, stat.st_mtime_ns) if copied else stat.st_ctime_ns
                for stat in (path.stat(), path.lstat())
            )
    return made


def _shortened(ids: list[str]) -> list[str]:
    """The first stays, since a group recognises a folder's distant relatives by it."""
    return ids[:1] + ids[1:][1 - _KEPT :]
