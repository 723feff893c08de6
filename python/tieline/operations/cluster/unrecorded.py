"""Telling whether the study's file for an area has changed, when no digest of it was recorded.

An earlier release recorded one digest of the whole study. A gateway's file may then be an earlier
one of the study's, or its operator's revision, and the gateway's log does not say which.
"""

import json
from enum import Enum, auto
from pathlib import Path
from stat import S_ISLNK

from tieline.client import Gateway, unit_outages


class Verdict(Enum):
    DUE = auto()  # To load the study's file loses nothing, or is what its edit asks for.
    UNTOUCHED = auto()
    UNKNOWN = auto()


def written_since(record: Path, study: Path, files: list[Path]) -> set[Path]:
    """The files that were written, moved or linked after the record, whatever times they claim."""
    since = record.stat().st_mtime_ns
    above = {*study.parents} - {*record.resolve().parents}  # The others move with the record.

    def is_written(file: Path) -> bool:
        # To move a folder changes its inode, but neither its entries nor its files' inodes.
        folders = (
            look(f) for f in (*above, study, file.parent) for look in (Path.stat, Path.lstat)
        )
        moved = (f for f in folders if f.st_ctime_ns != f.st_mtime_ns or S_ISLNK(f.st_mode))
        return any(inode.st_ctime_ns >= since for inode in (file.stat(), file.lstat(), *moved))

    return {*filter(is_written, files)}


def judge(gateway: Gateway, path: Path, content: bytes, written: set[Path]) -> Verdict:
    """`written` is empty unless the study is known to have changed, and the times show it."""
    held = gateway.area()
    if held.revision <= 1:
        return Verdict.DUE
    old, new = json.loads(held.json), json.loads(content)
    if _without_outages(old) == new:
        return Verdict.DUE
    own = {path, path.with_name(new["model_file"]) if "packed_model" in new else path}
    if written and written <= own:  # No other file can have changed the study's digest.
        return Verdict.DUE
    return Verdict.UNTOUCHED if written and written.isdisjoint(own) else Verdict.UNKNOWN


def _without_outages(file: dict[str, object]) -> dict[str, object]:
    """A load keeps those that were recorded."""
    return {key: value for key, value in file.items() if key != unit_outages.RECORDED}
