"""A scenario that is read with the help of its base study is the same as one that is read alone."""

import json

import numpy as np
import pytest
from tieline.generate import Settings, generate
from tieline.study import InputError, load_study

AREA = "northmarch"


def area_of(folder, scenario, base):
    return load_study(folder, scenario, base=base).areas[AREA]


def outcome(folder, base):
    try:
        return area_of(folder, "edit", base).model_dump(warnings=False)
    except InputError as error:
        return str(error)


@pytest.mark.parametrize(
    "change", [{}, None, 3, {"must_run": 1}, {"must_run": 2}, {"must_ran": 1}], ids=str
)
@pytest.mark.parametrize("of_one_unit", [True, False])
def test_a_patch_has_the_same_effect(tmp_path, change, of_one_unit):
    unit, *_ = generate(tmp_path, Settings(2, (3, 3), periods=4)).areas[AREA]["thermal_generators"]
    patch = tmp_path / f"scenarios/edit/areas/{AREA}.json"
    patch.parent.mkdir(parents=True)
    patch.write_text(json.dumps({"thermal_generators": {unit: change} if of_one_unit else change}))
    np.testing.assert_equal(outcome(tmp_path, load_study(tmp_path)), outcome(tmp_path, None))


def test_a_file_that_has_been_edited_since_is_read_again(tmp_path):
    area = generate(tmp_path, Settings(2, (3, 3), periods=4)).areas[AREA]
    base, (unit, *_) = load_study(tmp_path), area["thermal_generators"]
    area["thermal_generators"][unit]["ramp_up_limit"] = 1234
    (tmp_path / f"areas/{AREA}.json").write_text(json.dumps(area))
    read = area_of(tmp_path, "cold-snap", base)
    assert read.thermal_generators[unit].ramp_up_limit == 1234
