"""A pandas table reaches the reader of CSV with its exact numbers, times and names."""

import json
from datetime import timedelta
from decimal import Decimal
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd
import pytest
from tieline.api import frames
from tieline.study import InputError
from tieline.study.documents import Source
from tieline.study.forecast.patch import forecast_patch
from tieline.study.forecast.sheet import Notation
from tieline.study.unit_table import is_unit_table, unit_patch
from tieline.v1.border_pb2 import Brief

# In Berlin that is midnight before a day of 25 hours.
START, HOURS = pd.Timestamp("2030-10-26T22:00Z"), 26
TIMES = pd.date_range(START, periods=HOURS, freq="h")
NAMES = "101", "x-1", 'a;b, "c"', "Süd (2)"
FILE = {
    "start": START.isoformat(),
    "time_periods": HOURS,
    "demand": 1,
    "reserves": 0,
    "renewable_generators": {name: {"power_output_maximum": 9} for name in NAMES},
    "thermal_generators": {"7": {}},
    "storage": {"pump": {"discharge_mw": 1, "capacity_mwh": 9}},
}


def read(table, **notation):
    frame = frames.of_series("table", table, Notation(**notation), skip_nan=False)
    file, brief = Source("", json.dumps(FILE).encode()), Brief(periods=HOURS, period_ms=3_600_000)
    return forecast_patch(frame.source, file, brief, frame.notation, lambda: None).decode()


@pytest.mark.parametrize("dtype", [float, object, "Float64", "category"])
def test_no_digit_is_lost(dtype):
    numbers = [1.234, 0.1 + 0.2, 1e-300, 1234.5e9, -0.0, *np.random.default_rng(1).random(21)]
    assert read(pd.Series(numbers, TIMES, dtype, "demand"))["demand"] == numbers


@pytest.mark.parametrize("value", [np.float32(0.1), np.uint8(3), Decimal("2.5")])
def test_other_kinds_of_number_mean_what_they_show(value):
    table = pd.DataFrame({"demand": value}, TIMES)
    assert read(table)["demand"] == [float(str(value))] * HOURS


def test_the_repeated_hour_keeps_its_two_numbers_in_any_order():
    table = pd.DataFrame({"demand": range(HOURS)}, TIMES.tz_convert("Europe/Berlin"))
    assert read(table[::-1])["demand"] == [*range(HOURS)]


def test_a_daily_row_lasts_for_the_day_of_its_index():
    table = pd.DataFrame({"demand": 5}, TIMES[:1].tz_convert("Europe/Berlin"))
    assert read(table, row_minutes=1440)["demand"] == [5] * 25 + [1]


def test_a_zone_in_the_name_of_the_index_counts_as_in_a_header():
    table = pd.DataFrame({"demand": 5}, TIMES[2:3].tz_localize(None).rename("time (UTC)"))
    assert read(table, zone=ZoneInfo("Europe/Berlin"))["demand"][:4] == [1, 1, 5, 1]


@pytest.mark.parametrize("name", ["Hour ending", "period_end", "end"])
def test_the_rows_ends_are_not_taken_for_their_beginnings(name):
    with pytest.raises(InputError, match=name):
        read(pd.DataFrame({"demand": 5}, TIMES.rename(name)))


@pytest.mark.parametrize("name", [None, "start", "snapshot", "period", "Date", "hour", "ds"])
def test_usual_names_of_an_index(name):
    assert read(pd.DataFrame({"demand": 5}, TIMES.rename(name)))["demand"] == [5] * HOURS


def test_awkward_names_and_remarks():
    table = pd.DataFrame([range(4)] * HOURS, TIMES, pd.Index([101, *NAMES[1:]]))
    found = read(table.assign(**{"x-remark": 'two\n"lines"'}))["renewable_generators"]
    assert [found[name]["power_output_maximum"][0] for name in NAMES] == [0, 1, 2, 3]
    with pytest.raises(InputError, match="x-1"):
        read(table.assign(**{"x-1": np.nan}))


def test_levels_of_columns_make_a_path():
    found = read(pd.DataFrame({("pump", "inflow_mw"): 2, ("demand", ""): 3}, TIMES))
    assert (found["storage"]["pump"]["inflow_mw"][0], found["demand"][0]) == (2, 3)


def test_units_and_stores_share_a_table_and_a_meters_clock():
    now = START + timedelta(microseconds=1234)
    rows = {7: {"at": now, "on": True, "mw": 5.5, "since": -2}, "pump": {"at": 3, "level_mwh": 4}}
    frame = frames.of_units("table", pd.DataFrame.from_dict(rows, "index"), Notation())
    assert is_unit_table(frame.source)
    found = unit_patch(frame.source, FILE, frame.notation, timedelta(hours=1), START.to_pydatetime)
    unit = {"at": "2030-10-26T22:00:00Z", "on": 1, "mw": 5.5, "since": "2030-10-26T20:00:00Z"}
    assert found.decode() == {
        "thermal_generators": {"7": {"measured": unit}},
        "storage": {"pump": {"measured": {"at": "2030-10-27T01:00:00Z", "level_mwh": 4}}},
    }
