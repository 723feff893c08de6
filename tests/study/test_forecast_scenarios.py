"""A table sets its numbers in a scenario too, and leaves all others."""

import json

import pytest
from tieline.study import InputError
from tieline.study.documents import Source, merge_patch
from tieline.study.forecast.scenario import scenario_patch, with_measurements
from tieline.study.forecast.sheet import Notation
from tieline.v1.border_pb2 import Brief

from tests.study.test_forecast import AREA, patch


def rows(column, **by_hour):
    lines = (f"2030-01-13T{hour[1:]}:00Z,{cell}" for hour, cell in by_hour.items())
    return "\n".join([f"time,{column}", *lines])


def loaded(text, earlier, area=AREA):
    table, file = Source("fc.csv", text.encode()), Source("a", json.dumps(area).encode())
    brief = Brief(periods=4, period_ms=3600_000)
    return scenario_patch(table, file, earlier, brief, Notation(), lambda: None).decode()


def test_a_second_table_keeps_the_numbers_of_the_first():
    first = loaded(rows("demand", h11=1), {})
    second = loaded(rows("coal.available_mw", h12=70), first)
    third = loaded(rows("demand", h13=3), second)
    assert third["demand"] == [1, 20, 3, 40]
    assert third["thermal_generators"]["coal"]["available_mw"] == [None, 70, None, None]


def test_it_keeps_what_a_patch_in_json_has():
    earlier = {"reserves": [5, 5, 5, 5], "renewable_generators": {"w2": None}, "shedding_price": 9}
    found = loaded(rows("demand", h13=2), loaded(rows("demand", h12=1), earlier))
    assert {key: found[key] for key in earlier} == earlier
    assert found["demand"] == [10, 1, 2, 40]


@pytest.mark.parametrize("source", ["edited since", "a table of 33868b8a"])
def test_a_whole_series_is_neither_dropped_nor_kept_by_a_guess(source):
    earlier = patch(rows("demand", h11=1))
    if source == "edited since":
        earlier = loaded(rows("demand", h11=1), {}) | {"demand": [7, 7, 7, 7]}
    with pytest.raises(InputError, match=r"demand: is a whole series.*delete the scenario"):
        loaded(rows("demand", h12=2), earlier)


def test_a_numbered_outage_does_not_move_to_the_files_new_day():
    earlier = {"start": "2030-01-12T11:00Z", "outages": {"coal": {"from": 1, "until": 3}}}
    assert "outages" not in loaded(rows("demand", h12=2), earlier)


def test_loading_again_takes_the_other_periods_from_the_newest_file():
    first = loaded(rows("demand", h12=1), {})
    later = AREA | {"start": "2030-01-13T12:00Z", "demand": [21, 31, 41, 51]}
    found = loaded(rows("demand", h14=3), first, later)
    assert (found["start"], found["demand"]) == (later["start"], [1, 31, 3, 51])


def test_a_table_that_adds_periods_copies_no_series_that_it_does_not_name():
    area = AREA | {"renewable_generators": {}}
    area = merge_patch(area, patch(rows("coal.available_mw", h11=80), area))
    found = loaded(rows("demand", h15=50), {}, area)
    assert found["demand"] == [10, 20, 30, 40, 50]
    assert "thermal_generators" not in found


def test_measurements_join_a_scenario_from_before_the_file_moved():
    later = AREA | {"start": "2030-01-13T12:00Z", "demand": [21, 31, 41, 51]}
    measured = {"thermal_generators": {"coal": {"measured": {"at": later["start"]}}}}
    table, file = (Source("", json.dumps(each).encode()) for each in (measured, later))
    brief, earlier = Brief(periods=4, period_ms=3600_000), loaded(rows("demand", h13=1), {})
    found = with_measurements(table, file, earlier, brief).decode()
    assert (found["start"], found["demand"]) == (later["start"], [21, 1, 41, 51])
    assert found["thermal_generators"] == measured["thermal_generators"]
