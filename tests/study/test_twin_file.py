"""An area's `twin`, and what reaches it from the area's own file."""

import json
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan, UnitPlan
from tieline.area.model.twin_inputs import twin_inputs
from tieline.study import AreaFile, InputError, load_study
from tieline.study.documents import merge_patch
from tieline.study.model_file import read_area_source
from tieline.study.times import unix_ms

from tests.catalogue.handmade import unit_document

MIDNIGHT = datetime(2090, 1, 1, tzinfo=UTC)
UNITS = {"coal": unit_document(10, 100, 20), "gas": unit_document(10, 100, 50)}
AREA = {"time_periods": 4, "demand": 80, "reserves": 0, "thermal_generators": UNITS}
TWIN = AREA | {"thermal_generators": UNITS | {"coal": unit_document(10, 100, 23)}}


def study(folder, named="a.twin.json", twin=TWIN, patch=None):
    files = {
        "grid.json": {"periods": 4, "areas": ["a"], "ties": {}, "start": MIDNIGHT.isoformat()},
        "areas/a.json": AREA | {"twin": named},
        "areas/a.twin.json": twin,
        "scenarios/s/areas/a.json": patch or {},
    }
    for name, document in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(json.dumps(document))
    return load_study(folder, "s")


def twins_problem(inputs):
    assert isinstance(inputs.content.twin, AreaFile)
    return build_problem(twin_inputs(inputs, inputs.content.twin))


def test_a_patch_that_names_a_file_replaces_the_twin(tmp_path):
    new = {"thermal_generators": {"gas": UNITS["gas"]}}
    (tmp_path / "new.json").write_text(json.dumps(new))
    (tmp_path / "patch.json").write_text('{"twin": "new.json"}')
    patch = read_area_source(tmp_path / "patch.json", is_patch=True).decode()
    assert merge_patch(AREA | {"twin": TWIN}, patch) == AREA | {"twin": new}


def test_forecasts_and_outages_reach_the_twin(tmp_path):
    patch = {
        "demand": 60,
        "outages": {"coal": {"from": 2}},
        "thermal_generators": {"gas": {"power_output_maximum": 0}},
    }
    problem = twins_problem(AreaInputs.from_study(study(tmp_path, patch=patch), "a"))
    (coal,) = problem.units
    assert problem.demand_mw.tolist() == [60] * 4
    assert coal.must_be_off.tolist() == [False, False, True, True]
    assert coal.curve_cost[-1] == 2300


def test_a_patch_changes_the_twin_alone_or_removes_it(tmp_path):
    patch = {"twin": {"thermal_generators": {"gas": None}}}
    file = study(tmp_path, patch=patch).areas["a"]
    assert (len(file.thermal_generators), len(file.twin.thermal_generators)) == (2, 1)
    assert study(tmp_path, patch={"twin": None}).areas["a"].twin is None


def test_a_rolled_twin_has_the_published_past_and_guesses_the_rest(tmp_path):
    units = {"coal": UNITS["coal"], "dear": unit_document(10, 100, 90), "merged": UNITS["gas"]}
    loaded = study(tmp_path, twin={"thermal_generators": units})
    first = AreaInputs.from_study(loaded, "a")
    running = UnitPlan(np.ones(4, bool), np.full(4, 50.0), np.zeros(4))
    base = Plan("a", {}, dict.fromkeys(UNITS, running), {}, start=MIDNIGHT, initial=first.initial)
    brief = loaded.brief("a")
    brief.start_unix_ms = unix_ms(MIDNIGHT + timedelta(hours=2))
    problem = twins_problem(AreaInputs.over_horizon("a", loaded.areas["a"], brief, base))
    assert {u.name: u.initially_on for u in problem.units} == {"coal": 1, "dear": 0, "merged": 1}
    assert problem.units[0].initial_mw == 50


@pytest.mark.parametrize(
    ("named", "twin", "message"),
    [
        ("relaxed", TWIN, "a.json: twin: must be 'relaxation', or name a .json file"),
        (True, TWIN, "a.json: twin: must be 'relaxation'"),
        ("../grid.json", TWIN, "a.json: twin: must be"),
        ("other.json", TWIN, "other.json"),
        ("a.json", TWIN, "twin.twin"),
        ("a.twin.json", TWIN | {"demnd": 1}, "twin.demnd"),
        ("a.twin.json", {"demand": 1}, "twin.thermal_generators"),
        ("a.twin.json", {"thermal_generators": {"x": {}}}, "twin.thermal_generators.x.must_run"),
    ],
)
def test_a_bad_twin_is_named(tmp_path, named, twin, message):
    with pytest.raises(InputError, match=message):
        study(tmp_path, named, twin)
