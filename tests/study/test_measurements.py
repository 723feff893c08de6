"""What a file, a patch or a table says of the real state."""

import json
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from tieline.study import InputError, parse_area
from tieline.study.documents import Source, merge_patch
from tieline.study.forecast.sheet import Notation
from tieline.study.measurements import after_patch
from tieline.study.unit_table import is_unit_table, unit_patch
from tieline.v1.border_pb2 import Brief

from tests.catalogue.handmade import unit_document

NINE, SEVEN = "2030-01-31T09:00:00Z", "2030-01-31T07:12:00Z"
ON = {"at": NINE, "on": 1, "mw": 212.5, "since": SEVEN}
OFF = {"at": NINE, "on": 0, "since": SEVEN}
FILE = {
    "time_periods": 4,
    "demand": 0,
    "reserves": 0,
    "thermal_generators": {"coal": unit_document(100, 400, 10), "gäs 1": unit_document(0, 50, 10)},
    "storage": {"lake": {"discharge_mw": 1, "capacity_mwh": 100, "initial_mwh": 0}},
}


def coal(**fields):
    return {"thermal_generators": {"coal": fields}}


def read(file, patch=None):
    encoded = json.dumps(patch).encode() if patch else b""
    return parse_area("a", Brief(periods=4), json.dumps(merge_patch(FILE, file)).encode(), encoded)


@pytest.mark.parametrize("in_patch", [False, True])
@pytest.mark.parametrize(
    ("measured", "fault"),
    [
        (ON | {"mw": 408.1}, "mw: is 408.1, which is over 2% above the unit's maximum of 400"),
        (ON | {"mw": -9}, "mw: is -9"),
        (OFF | {"mw": 9}, "mw: is 9, but `on` says that the unit is off"),
        (ON | {"on": 2}, "on: must be 0 or 1"),
        (ON | {"at": SEVEN, "since": NINE}, "since: must not be after `at`"),
        (ON | {"since": 3}, "since: must be a period if `at` is"),
        ({"at": NINE, "on": 1}, "since: is missing"),
        ({"at": NINE, "on": 1, "since": SEVEN}, "mw: is missing"),
        (ON | {"MW": 1}, "MW: is an unknown field"),
    ],
)
def test_what_cannot_be_is_rejected_by_name(measured, fault, in_patch):
    with pytest.raises(InputError) as error:
        read({}, coal(measured=measured)) if in_patch else read(coal(measured=measured))
    assert f"a.json: thermal_generators.coal.measured.{fault}" in str(error.value)
    assert str(error.value).startswith("scenarios/") == in_patch


@pytest.mark.parametrize(
    "measured", [ON | {"mw": 408}, ON | {"mw": 20}, OFF | {"mw": -8}, ON | {"at": 0, "since": -5}]
)
def test_a_meter_may_be_a_little_wrong_and_a_unit_may_be_starting(measured):
    assert len(read(coal(measured=measured)).events.units["coal"].entries) == 1


def test_a_patch_may_derate_a_unit_below_what_was_measured():
    patch, file = coal(power_output_maximum=150), merge_patch(FILE, coal(measured=ON))
    assert read(file, patch).events.units["coal"].entries
    assert after_patch(merge_patch(file, patch), file, patch) == merge_patch(FILE, patch)


@pytest.mark.parametrize(
    ("said", "stored"), [(OFF, OFF), ({"mw": 100}, ON | {"mw": 100}), (None, None)]
)
def test_a_patch_replaces_corrects_or_withdraws_a_measurement(said, stored):
    patch, file = coal(measured=said), merge_patch(FILE, coal(measured=ON))
    read(file, patch)
    patched = after_patch(merge_patch(file, patch), file, patch)
    assert patched["thermal_generators"]["coal"]["measured"] == stored


def from_table(text, **notation):
    source = Source("units.csv", text.encode())
    assert is_unit_table(source)
    start = datetime(2030, 1, 31, tzinfo=UTC)
    return unit_patch(
        source, FILE, Notation(**notation), timedelta(hours=1), lambda: start
    ).decode()


@pytest.mark.parametrize(
    ("text", "zone"),
    [
        (f"unit,at,on,mw,since\ncoal,{NINE},1,212.5,{SEVEN}\n", None),
        (
            f'"Since","MW","On","At","Unit","x-by"\r\n{SEVEN},212.5,TRUE,9,"coal",me\r\n,,,,,\r\n',
            None,
        ),
        (
            "sep=;\nunit;at;on;mw;since\ncoal;31.01.2030 10:00;1;212,5;31.01.2030 08:12\nlake;;;;",
            "CET",
        ),
        (
            "unit\tat (UTC)\ton\tmw\tsince (UTC)\n"
            "coal\t2030-01-31 09:00\t1.0\t212.5\t2030-01-31 07:12",
            "CET",
        ),
    ],
)
def test_a_table_is_read_as_people_save_it(text, zone):
    assert from_table(text, zone=zone and ZoneInfo(zone)) == coal(measured=ON)


def test_a_table_has_units_and_stores():
    patch = from_table(f"unit,at,on,since,level_mwh\ngäs 1,{NINE},0,{SEVEN},\nlake,{NINE},,,7\n")
    assert patch["thermal_generators"] == {"gäs 1": {"measured": OFF}}
    assert patch["storage"] == {"lake": {"measured": {"at": NINE, "level_mwh": 7}}}


@pytest.mark.parametrize(
    ("text", "fault"),
    [
        (
            "unit,at,on\ncola,1,1",
            "line 2: 'cola' names no thermal unit or store; did you mean",
        ),
        ("unit,at,on\ncoal,1,1\ncoal,2,0", "line 3: 'coal' has a row already"),
        ("unit,at,on\ncoal,1,maybe", "line 2, on: 'maybe' is neither 0 nor 1"),
        ("unit,at,on\ncoal,,1", "line 2, at: is missing"),
        ("unit,at,on\ncoal,2030-01-31 09:00,1", "has no zone"),
        ("unit,at,level_mwh\nlake,47514,7", "line 2, at: .*format the column as dates"),
        ("unit,at,on,kw\ncoal,1,1,5", "column kw: is none of"),
        ("All in kW\nunit,at,on\ncoal,1,1", "line 1: must be the header"),
        ("unit,at,on\n", "has no measurements"),
    ],
)
def test_a_fault_in_a_table_is_named(text, fault):
    with pytest.raises(InputError, match=fault):
        from_table(text)
