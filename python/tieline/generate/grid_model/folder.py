"""A study's folder, with the records by which an import tells edits from what imports made."""

import hashlib
import json
import re
from copy import deepcopy
from pathlib import Path

from tieline.generate.grid_model.model import Document
from tieline.generate.grid_model.outages import lift
from tieline.generate.grid_model.refresh import Descent
from tieline.generate.grid_model.tables import taken_off
from tieline.generate.grid_model.units import TABLES
from tieline.study import InputError
from tieline.study.area_file import parse_area_sources
from tieline.study.documents import Source, write_in_study
from tieline.study.folder import brief_of
from tieline.study.grid_file import parse_grid
from tieline.study.usual_values import STAMP

LAST = ".imported"  # has each file as the last import made it, before the operator's data
_EARLIER, _MOST_EARLIER = f"{LAST}/earlier", 5  # the records that later imports have replaced


def stamp(file: Document, record: Document) -> None:
    """Have a file name its import, since `tieline files` may put back an older one. Its values
    alone would not tell that from an edit."""
    file[STAMP] = record[STAMP] = hashlib.sha256(json.dumps(record).encode()).hexdigest()[:16]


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
        file, record = self.read(name), self.read(f"{LAST}/{name}")
        if not (file and record):
            return {}
        is_latest = file.get(STAMP) == record.get(STAMP)
        return record if is_latest else self.read(_earlier(name, file)) or record

    def descent(self, name: str) -> Descent:
        """It may be changed. Units' forecasts stay in it, since no merge touches units."""
        edited, tables = taken_off(self.read(name), TABLES.values())
        lift(last := deepcopy(self.last(name)), edited)
        is_named = (named := edited.pop(STAMP, None)) is not None
        is_recorded = last.pop(STAMP, None) == named
        return Descent(last, edited, tables, is_named and is_recorded, is_named and not is_recorded)

    def put(self, name: str, document: Document, made: Document | None = None) -> None:
        self.new[name] = document
        self.contents[name] = json.dumps(document, indent=1, ensure_ascii=False).encode()
        if made is not None:
            self.contents[f"{LAST}/{name}"] = json.dumps(made).encode()
            if (record := self.read(f"{LAST}/{name}")) and record.get(STAMP) != made.get(STAMP):
                self.contents[_earlier(name, record)] = json.dumps(record).encode()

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
            for file in self.path.glob(f"{_EARLIER}/**/"):
                records = sorted(file.glob("*.json"), key=lambda path: path.stat().st_mtime_ns)
                for record in records[:-_MOST_EARLIER]:
                    record.unlink()
        except OSError as error:
            raise InputError(str(self.path), "", f"cannot be written: {error.strerror}") from None


def _earlier(name: str, stamped: Document) -> str:
    digits = re.sub("[^0-9a-f]", "", str(stamped.get(STAMP, "")))[:16]
    return f"{_EARLIER}/{name.removesuffix('.json')}/{digits or 'unstamped'}.json"
