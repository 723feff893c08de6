"""The documentation is held against the code that it describes."""

import json
import re
from pathlib import Path

import pytest
from pydantic import BaseModel
from tieline.study import load_study
from tieline.study.area_file import AreaFile, RenewableGenerator, ThermalGenerator
from tieline.study.grid_file import GridFile, Tie
from tieline.study.outages import Outage

from tests.cluster.rig import write_json
from tests.docs.markdown import ROOT, blocks

FOLDERS = (".", "docs", "journal", "journal/bugs", "bench", "tests/faults")
PAGES = [page for folder in FOLDERS for page in ROOT.glob(f"{folder}/*.md")]


@pytest.mark.parametrize(
    "model", [GridFile, Tie, AreaFile, ThermalGenerator, RenewableGenerator, Outage]
)
def test_the_formats_name_every_field(model: type[BaseModel]) -> None:
    names = "formats", "real-state", "meshed-grids", "solvers"
    page = "".join((ROOT / f"docs/{name}.md").read_text() for name in names)
    fields = (
        field.alias or name for name, field in model.model_fields.items() if not field.exclude
    )
    assert [field for field in fields if not re.search(f'`"?{field}[`"]', page)] == []


def test_the_examples_of_the_formats_make_a_valid_study(tmp_path: Path) -> None:
    patch, grid, area, network, *_ = (t for kind, t in blocks("docs/formats.md") if kind == "json")
    write_json(tmp_path / "grid.json", json.loads(grid))
    write_json(tmp_path / "scenarios/closed/grid.json", json.loads(patch))
    for name in json.loads(grid)["areas"]:
        write_json(tmp_path / f"areas/{name}.json", json.loads(area) | json.loads(f"{{{network}}}"))
    assert not load_study(tmp_path, "closed").grid.ties["link"].limit_mw.any()


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_leads_somewhere() -> None:
    broken = []
    for page in PAGES:
        prose = re.sub(r"```.*?```|`[^`\n]*`", "", page.read_text(), flags=re.S)
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", prose):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.name}: {path}#{anchor}")
    assert broken == []
