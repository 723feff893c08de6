"""What the tests of `import-network` share."""

import json
import re
from pathlib import Path

from tieline.client.stored_files import StoredFiles
from tieline.generate.grid_model import Choices, import_network
from tieline.study import load_study
from tieline.study.grid_document import grid_document

MODELS = Path(__file__).with_name("models")
RAW, BE, FR, BOTH = (MODELS / name for name in ("two-areas.raw", "be.uct", "fr.uct", "both.uct"))


def imported(file, study, units=None, **choices):
    if units is not None:
        (path := study.with_name("table.csv")).write_text(units)
        choices["units"] = [path]
    found = import_network(file, study, Choices(**choices))
    load_study(study)
    return found


def named(found, words):
    return [name for heading, names in found.remarks.items() if words in heading for name in names]


def read(study, name):
    return json.loads((study / f"{name}.json").read_text())


def edit(study, name, change):
    change(document := read(study, name))
    (study / f"{name}.json").write_text(json.dumps(document))


def changed(file, study, *replacements):
    text = file.read_text()
    for old, new in replacements:
        text, count = re.subn(old, new, text, flags=re.M)
        assert count, old
    (path := study.with_name(f"changed{file.suffix}")).write_text(text)
    return path


def contents(study):
    return {path: path.read_bytes() for path in study.rglob("*") if path.is_file()}


def fetch(study):
    """What `tieline files` would write, if the study were loaded as it is now."""
    files = {f"areas/{path.name}": path.read_bytes() for path in study.glob("areas/*.json")}
    files["grid.json"] = json.dumps(grid_document(load_study(study).grid.message())).encode()
    return StoredFiles(files, [])
