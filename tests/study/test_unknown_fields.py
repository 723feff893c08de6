"""No field of a file or a patch is ignored in silence."""

from pathlib import Path
from typing import Any

import pytest
from tieline.area.worker.config import WorkerConfig
from tieline.client import BadRequestError
from tieline.study import load_study
from tieline.study.documents import merge_patch

from tests.study.cases import documents, patch_at, write
from tests.study.test_folder import AREA, GRID, LINE, UNIT, rejection


@pytest.mark.parametrize(
    ("file", "field", "hint"),
    [
        (GRID, "period", "did you mean 'period_minutes' or 'periods'?"),
        (GRID, "ties.ab.limit", "did you mean 'limit_mw'?"),
        (GRID, "ties.ab.ramp_MW", "did you mean 'ramp_mw'?"),
        (GRID, "ties.ab.from_area", "the fields here are from, to, kind"),
        (AREA, "demmand", "did you mean 'demand'?"),
        (AREA, "batteries", "the fields here are start, time_periods, demand"),
        (AREA, f"{UNIT}.mustrun", "did you mean 'must_run'?"),
        (AREA, "renewable_generators.w.power_output_max", "did you mean 'power_output_maximum'?"),
        (AREA, "network.tie_buses", "did you mean 'tie_bus'?"),
        (AREA, f"{LINE}.reactence", "did you mean 'reactance'?"),
        (AREA, "outages.g.untill", "did you mean 'until'?"),
    ],
)
def test_an_unknown_field_is_refused(tmp_path: Path, file: str, field: str, hint: str) -> None:
    files, patch_file = documents(), f"scenarios/s/{file}"
    files[AREA]["outages"] = {"g": {"from": 1}}
    text = f"{field}: is an unknown field; {hint}"
    for value in (0, None):
        in_patch = rejection(tmp_path, files | {patch_file: patch_at(field, value)}, "s")
        assert str(in_patch).startswith(f"{tmp_path / patch_file}: {text}")
    files[file] = merge_patch(files[file], patch_at(field, 0))
    assert str(rejection(tmp_path, files)).startswith(f"{tmp_path / file}: {text}")


def test_an_unknown_field_is_found_in_a_list_and_before_the_one_that_it_displaces(
    tmp_path: Path,
) -> None:
    files = documents()
    files[AREA] = merge_patch(files[AREA], patch_at(f"{UNIT}.startup", [{"lag": 1, "cots": 0}]))
    assert rejection(tmp_path, files).field == f"{UNIT}.startup[0].cots"


@pytest.mark.parametrize(
    ("file", "field", "meant"),
    [(GRID, "ties.AB", "ab"), (AREA, "thermal_generators.G", "g"), (AREA, f"{LINE}z", "xy")],
)
def test_a_patch_cannot_remove_what_is_not_there(
    tmp_path: Path, file: str, field: str, meant: str
) -> None:
    error = rejection(tmp_path, documents() | {f"scenarios/s/{file}": patch_at(field, None)}, "s")
    assert (error.field, error.reason.endswith(f"did you mean {meant!r}?")) == (field, True)


@pytest.mark.parametrize(
    ("tie", "field"),
    [
        ({"kind": "ac", "reactance": 0.1}, "share_market_flows"),
        ({"kind": "ac", "reactance": 0}, "ties.ab.reactance"),
        ({"kind": "hvdc", "reactance": 0.1}, "ties.ab.reactance"),
    ],
)
def test_a_reactance_needs_an_ac_tie_and_consent(tmp_path: Path, tie: Any, field: str) -> None:
    patch = {f"scenarios/s/{GRID}": patch_at("ties.ab", tie)}
    assert rejection(tmp_path, documents() | patch, "s").field == field


def test_notes_names_and_absent_optional_fields_are_allowed(tmp_path: Path) -> None:
    notes = {"name": "a", "x-source": {"anything": [1]}, "x-gone": None}
    patches = {
        f"scenarios/s/{GRID}": notes | patch_at("ties.ab", notes | {"ramp_mw": None}),
        f"scenarios/s/{AREA}": notes | patch_at(UNIT, notes) | {"share_market_flows": False},
        "scenarios/s/x-notes.json": {},
    }
    load_study(write(tmp_path, documents() | patches), "s")


@pytest.mark.parametrize(
    "stray",
    ["Grid.json", "a.json", "area/a.json", "grid.jsn", "grid", "areas/a.JSON", "areas/a.json.txt"],
)
def test_a_misplaced_patch_is_refused(tmp_path: Path, stray: str) -> None:
    error = rejection(tmp_path, documents() | {f"scenarios/s/{stray}": {}}, "s")
    assert error.file.endswith(stray)


def test_a_workers_file_is_checked_in_the_same_way(tmp_path: Path) -> None:
    tls = {"cert": "c", "key": "k", "ca": "a", "x-note": "renew in May"}
    write(tmp_path, {"good": {"gateways": ["g:1"], "tls": tls}, "bad": {"tls": tls | {"trus": ""}}})
    assert WorkerConfig.read(tmp_path / "good").gateways == ["g:1"]
    with pytest.raises(BadRequestError, match=r"bad: tls\.trus: .* did you mean 'trust'"):
        WorkerConfig.read(tmp_path / "bad")


@pytest.mark.parametrize(
    ("fields", "fault"),
    [('"trust": "other.json"', "tls.trust: must be"), ('"key": "k2"', "key: appears twice")],
)
def test_a_workers_file_has_no_field_without_effect(
    tmp_path: Path, fields: str, fault: str
) -> None:
    (path := tmp_path / "node.json").write_text(
        '{"gateways": ["g:1"], "tls": {"cert": "c", "key": "k", "ca": "a", ' + fields + "}}"
    )
    with pytest.raises(BadRequestError, match=fault):
        WorkerConfig.read(path)
