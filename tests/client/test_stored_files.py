"""What `files` may write to a folder, and who may read it there."""

import json
import os

import pytest
from tieline.client import BadRequestError
from tieline.client.stored_files import StoredFiles
from tieline.generate import Settings, generate
from tieline.study import InputError
from tieline.study.documents import Source
from tieline.study.grid_document import as_seen_by, grid_document
from tieline.study.grid_file import parse_grid

PATCH = "scenarios/narrow/grid.json"


@pytest.fixture(autouse=True)
def _usual_umask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def readable_by_all(folder):
    found = (path for path in folder.rglob("*") if path.is_file() and path.stat().st_mode & 0o044)
    return {path.relative_to(folder).as_posix() for path in found}


def chain(limit_mw=60):
    far = {"from": "mid", "to": "east", "limit_mw": limit_mw, "ramp_mw": 10, "flow_t0_mw": 0}
    ties = {"wm": {"from": "west", "to": "mid", "limit_mw": 60, "ramp_mw": 5}, "me": far}
    grid = {"periods": 4, "areas": ["west", "mid", "east"], "ties": ties}
    return parse_grid(Source("grid.json", json.dumps(grid).encode())).message()


def dispatchers(grid):
    contents = {"grid.json": json.dumps(grid_document(grid)).encode(), PATCH: b"{}"}
    return StoredFiles(contents, [*grid.areas])


def operators(area, grid, file=b"{}"):
    seen = json.dumps(as_seen_by(area, grid)).encode()
    others = [other for other in grid.areas if other != area]
    return StoredFiles({"grid.json": seen, f"areas/{area}.json": file}, others)


@pytest.mark.parametrize("area", ["terna", "fingrid", "grid"])
def test_only_the_grid_and_its_patches_can_be_read_by_all(tmp_path, area):
    public = {"grid.json", PATCH, "scenarios/areas/grid.json"}
    private = {f"areas/{area}.json", f"scenarios/narrow/areas/{area}.json"}
    StoredFiles(dict.fromkeys(public | private, b"{}"), []).write(tmp_path)
    assert readable_by_all(tmp_path) == public


def test_a_generated_studys_areas_are_private_too(tmp_path):
    generate(tmp_path, Settings(2, (3, 4), 1, 4, seed=1))
    assert {name.split("/")[-1] for name in readable_by_all(tmp_path)} == {"grid.json"}


def test_no_name_leads_out_of_the_folder(tmp_path):
    with pytest.raises(InputError, match="cannot have a file named"):
        StoredFiles({"grid.json": b"{}", "scenarios/../../up/grid.json": b"{}"}, []).write(
            tmp_path / "out"
        )
    assert not (tmp_path / "up").exists()


@pytest.mark.parametrize("overwrite", [False, True])
def test_operators_add_their_files_and_leave_the_whole_grid(tmp_path, overwrite, caplog):
    (whole := dispatchers(chain())).write(tmp_path)
    for area, file in ("west", b"{}"), ("east", b"{}"), ("west", b'{"demand": 1}'):
        operators(area, chain(), file).write(tmp_path, overwrite=overwrite)
        assert (tmp_path / f"areas/{area}.json").read_bytes() == file
    assert {name: (tmp_path / name).read_bytes() for name in whole.contents} == whole.contents
    assert "may be outdated" in caplog.text


def test_an_outdated_whole_grid_is_not_replaced_by_a_part_unasked(tmp_path):
    dispatchers(chain()).write(tmp_path)
    with pytest.raises(BadRequestError, match=r"grid\.json would be lost"):
        operators("west", chain(50)).write(tmp_path)
    assert not (tmp_path / "areas").exists()
