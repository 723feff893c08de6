"""A study's folder, with the records by which an import tells edits from what imports made."""

import hashlib
import json
import re
from pathlib import Path

from tieline.generate.grid_model.model import Document
from tieline.generate.grid_model.outages import still_aside
from tieline.generate.grid_model.refresh import likelier_origin
from tieline.study import InputError
from tieline.study.area_file import parse_area_sources
from tieline.study.documents import Source, write_in_study
from tieline.study.folder import brief_of
from tieline.study.grid_file import parse_grid

LAST = ".imported"  # has each file as the last import made it, before the operator's data
# An area's file names the import that it descends from, since `tieline files` may put back an
# older one. Its values alone would not tell that from an edit.
STAMP = "x-import"
_EARLIER, _MOST_EARLIER = f"{LAST}/earlier", 5  # the records that later imports have replaced


def stamp(*made: object) -> str:
    return hashlib.sha256(json.dumps(made).encode()).hexdigest()[:16]


class Folder:
    """A study's files, and those that will replace them once all are known to be valid."""

    def __init__(self, path: Path) -> None:
        self.path, self.new = path, dict[str, Document]()
        self.contents: dict[str, bytes] = {}
        self._read: dict[str, Document] = {}

    def read(self, name: str) -> Document:
        if name not in self._read:
            path = self.path / name
            self._read[name] = Source.read(path).decode() if path.exists() else {}
        return self._read[name]

    def last(self, name: str) -> Document:
        """The record of the import that the file descends from."""
        if not self.read(name):
            return {}
        record = self.read(f"{LAST}/{name}")
        if name != "grid.json":
            return self._put_back(name).get("area") or record
        # The coordinator keeps no note, so the areas' files say which older grid this may be.
        for path in sorted(self.path.glob(f"{LAST}/areas/*.json")) if record else ():
            if older := self._put_back(f"areas/{path.name}").get("grid"):
                record = likelier_origin(record, older, self.read(name))
                record |= still_aside(record, older, self.read(name))
        return record

    def _put_back(self, name: str) -> Document:
        """The records of an area's file and of its grid, if the file is older than the last."""
        file, record = self.read(name), self.read(f"{LAST}/{name}")
        if not (file and record) or file.get(STAMP) == record.get(STAMP):
            return {}
        return self.read(_earlier(name, file))

    def put(self, name: str, document: Document, made: Document | None = None) -> None:
        self.new[name] = document
        self.contents[name] = json.dumps(document, indent=1, ensure_ascii=False).encode()
        if made is not None:
            self.contents[f"{LAST}/{name}"] = json.dumps(made).encode()
            if (record := self.read(f"{LAST}/{name}")) and record.get(STAMP) != made.get(STAMP):
                both = {"area": record, "grid": self.read(f"{LAST}/grid.json")}
                self.contents[_earlier(name, record)] = json.dumps(both).encode()

    def gains(self, name: str, field: str) -> bool:
        return field in self.new[name] and field not in self.read(name)

    def check(self) -> None:
        def source(name: str) -> Source:
            return Source(f"{self.path / name}, as it would be", self.contents[name])

        grid = parse_grid(source("grid.json"), None)
        for area in (area for area in grid.areas if f"areas/{area}.json" in self.new):
            parse_area_sources(brief_of(grid, area), source(f"areas/{area}.json"), None)

    def write(self) -> None:
        """The records come last. Without them, a second try takes the new files for edits that
        agree with the model, whereas the other order would take the old files for edits."""
        try:
            for name in sorted(self.contents, key=lambda name: name.startswith(LAST)):
                write_in_study(self.path, name, self.contents[name].removesuffix(b"\n") + b"\n")
            for area in self.path.glob(f"{_EARLIER}/*"):
                records = sorted(area.glob("*.json"), key=lambda path: path.stat().st_mtime_ns)
                for record in records[:-_MOST_EARLIER]:
                    record.unlink()
        except OSError as error:
            raise InputError(str(self.path), "", f"cannot be written: {error.strerror}") from None


def _earlier(name: str, stamped: Document) -> str:
    digits = re.sub("[^0-9a-f]", "", str(stamped.get(STAMP, "")))[:16]
    return f"{_EARLIER}/{Path(name).stem}/{digits or 'unstamped'}.json"
