"""Writing a study into a folder without destroying anybody's work."""

import hashlib
import json
import shutil
from collections.abc import Iterable, Mapping
from pathlib import Path

from tieline.common import changed
from tieline.study import InputError
from tieline.study.documents import write_in_study, write_json

# The digests of the files that were generated here. Only such files are replaced or deleted.
RECORD = ".generated"


def write_study(out: Path, documents: Mapping[str, object], stale: Iterable[Path]) -> None:
    """Writes the documents, by file, and deletes the stale folders."""
    contents = {file: json.dumps(d, allow_nan=False).encode() for file, d in documents.items()}
    digests = {_digest(content + b"\n") for content in contents.values()}
    known, stale = digests | _recorded(out), list(stale)
    doomed = [path for folder in stale for path in [folder, *folder.rglob("*")]]
    for path in [*(out / file for file in contents), *doomed]:
        if path.is_file() and _digest(path.read_bytes()) not in known:
            reason = "was not generated, or has been edited since: move it, or give another folder"
            raise InputError(str(path), "", reason)
    write_json(out / RECORD, sorted(known))  # in case this is interrupted
    for folder in stale:
        changed.note()
        shutil.rmtree(folder)
    for file, content in contents.items():
        write_in_study(out, file, content + b"\n")
    # An earlier study may have left areas, which a later one may want to replace.
    left = {_digest(path.read_bytes()) for path in out.glob("areas/*.json") if path.is_file()}
    write_json(out / RECORD, sorted(digests | (known & left)))


def _recorded(out: Path) -> set[str]:
    try:
        return set(json.loads((out / RECORD).read_bytes()))
    except (FileNotFoundError, ValueError, TypeError):
        return set()


def _digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
