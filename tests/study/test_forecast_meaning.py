"""Each number in a forecast has one time, one unit and one series, or the file is rejected."""

import json
from datetime import UTC, datetime, timedelta

import pytest
from tieline.study import InputError
from tieline.study.area_file import AreaFile
from tieline.study.documents import merge_patch
from tieline.study.own_file import OwnFile
from tieline.study.times import unix_ms
from tieline.study.usual_values import follow_patch
from tieline.v1.border_pb2 import Brief

from tests.cluster.rig import tieline
from tests.study.test_forecast import AREA, BERLIN, START, patch

HOUR = timedelta(hours=1)
NETWORK = {
    "solver": "pypsa",
    "start": START,
    "buses": {"n": {}},
    "loads": {"town": {"bus": "n", "p_set": [1, 2, 3, 4]}},
    "generators": {
        "gas": {"bus": "n", "p_nom": 9, "marginal_cost": 50},
        "wind": {"bus": "n", "p_nom": 1, "p_max_pu": 0.5},
    },
}


def hours_set(text, day="2030-01-31", **notation):
    """By the hours since that day's midnight UTC."""
    area = {"start": f"{day}T00:00Z", "time_periods": 96, "demand": 0, "reserves": 0}
    demand = patch(text, area, **{"zone": BERLIN} | notation)["demand"]
    return {hour: mw for hour, mw in enumerate(demand) if mw}


@pytest.mark.parametrize(
    ("text", "hours"),
    [
        ("Date;Hour;demand\n31.01.2030;14:00-15:00;1\n31.01.2030;15:00-16:00;2", {13: 1, 14: 2}),
        ("time,demand\n2030-01-31 08:00-09:00,1", {7: 1}),
        ("time,demand\n2030-01-31 22:00-24:00,1", {21: 1, 22: 1}),
        ("time,demand\n2030-01-31 23:00-00:00,1", {22: 1}),
        ("MTU (CET/CEST),demand\n31.01.2030 08:00 - 31.01.2030 10:00,1", {7: 1, 8: 1}),
        ("time,demand\n2030-01-31T04:00-05:00,1", {9: 1}),
        (",demand\n2030-01-31 04:00:00-05:00,1", {9: 1}),
        ("time,demand\n2030-01-31 14:00-05:00,1\n2030-01-31 15:00-05:00,2", {19: 1, 20: 2}),
        ("time (UTC),demand\n2030-01-31 14:00,1", {14: 1}),
        ("time (UTC+2),demand\n2030-01-31 14:00,1", {12: 1}),
        ("time [America/New_York],demand\n2030-01-31 14:00,1", {19: 1}),
        ("X-Published,time,demand\n2030-01-31T01:00Z,2030-01-31T04:00Z,1", {4: 1}),
        ("date,x-end,start,demand\n2030-01-31,06:00,05:00,1", {4: 1}),
        ('time,demand,x-note\n2030-01-31T04:00Z,1,"cold,\nwet"', {4: 1}),
    ],
)
def test_what_is_plain_is_read_rightly(text, hours):
    assert hours_set(text) == hours


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("Date,Hour ending,demand\n2030-01-31,15:00,1", "Hour ending.*each row begins"),
        ("time (EST),demand\n2030-01-31 15:00,1", "line 2, time.*is CET"),
        ("time (UTC),demand\n2030-01-31T15:00+01:00,1", "line 2, time.*another offset"),
        ("time,demand\n2030-01-31 22:00-06:00,1", "line 2, time.*an end or an offset"),
        ("time,demand\n2030-01-31 14:00-14:15,1", "line 2, demand.*60 minutes"),
        ("time,demand\n2030-01-31 13:00 AM,1", "line 2, time"),
        ("date,hour,demand\n2030-01-31 00:00,14:00,1", "column hour.*one time"),
        ("x-published,x-time,demand\n2030-01-31T01:00Z,2030-01-31T04:00Z,1", "needs a header"),
        ("published,time,demand\n2030-01-31T01:00Z,2030-01-31T04:00Z,1", "column published.*x-"),
        ("time,demand,reserves\n2030-01-31T04:00Z,2100,5,", "line 2.*more cells"),
        ("time,demand [MWh]\n2030-01-31T04:00Z,1", "column demand.*mean power in MW"),
        ('time;demand;x-a\n2030-01-31T04:00Z;1;"\n2030-01-31T05:00Z;2;b', "line 2.*quotation"),
        ('time;x-a;demand\n2030-01-31T04:00Z;";1\n2030-01-31T05:00Z;";2', "line 2.*quotation"),
        ('period;demand;x-a\n1;1;"\n2;2;"\n3;3;', "line 2.*quotation"),
    ],
)
def test_nothing_is_dropped_unread(text, words):
    with pytest.raises(InputError, match=words):
        hours_set(text)


def test_a_share_has_no_unit_and_no_other_items_series_is_suggested():
    with pytest.raises(InputError, match="is in MW, but"):
        patch(f"time,wind.p_max_pu (MW)\n{START},80", NETWORK)
    with pytest.raises(InputError, match=r"not a series(?!.*mean p_max_pu)"):
        patch(f"time,gas.p_max_pu\n{START},1", NETWORK)


def test_a_row_for_a_day_covers_a_long_or_a_short_one():
    text = "time,demand\n2030-10-27 00:00,1\n2030-10-28 00:00,2"
    long = dict.fromkeys(range(22, 47), 1) | dict.fromkeys(range(47, 71), 2)
    assert hours_set(text, "2030-10-26", row_minutes=1440) == long
    text = "time,demand\n2030-03-31 00:00,1"
    assert hours_set(text, "2030-03-30", row_minutes=1440) == dict.fromkeys(range(23, 46), 1)
    with pytest.raises(InputError, match="no clear end"):
        hours_set(text, "2030-03-30", row_minutes=240)


def test_a_periods_number_counts_from_the_horizon():
    text, horizon = "period,demand\n1,7", datetime(2030, 1, 13, 13, tzinfo=UTC)
    assert patch(text, horizon=horizon) == {"start": START, "demand": [10, 20, 30, 7]}
    from_midnight = merge_patch(AREA, {"start": None})
    assert patch(text, from_midnight, horizon=horizon.replace(hour=1))["demand"] == [10, 20, 7, 40]


def test_the_other_periods_go_on_following_their_default(tmp_path):
    options = "--areas", 2, "--ties", 1, "--generators", 5, "--networks", "all", "--periods", 4
    tieline("generate", tmp_path / "s", *options)
    file = json.loads(min(tmp_path.glob("s/areas/*")).read_text())
    unit, line = min(file["thermal_generators"]), min(file["network"]["lines"])
    file = merge_patch(
        file, patch(f"period,{unit}.available_mw,{line}.emergency_limit_mw\n1,8,9", file)
    )
    later = {
        "thermal_generators": {unit: {"power_output_maximum": 7000}},
        "network": {"lines": {line: {"limit_mw": [1, 2, 3, 4]}}},
    }
    read = AreaFile.over(merge_patch(file, later), 4)
    assert read.network
    assert read.network.lines[line].emergency_limit_mw == pytest.approx([1, 9, 3, 4])
    assert read.thermal_generators[unit].available_mw == pytest.approx([7000, 8, 7000, 7000])


def test_a_constant_does_not_run_out_because_one_hour_was_set():
    def cost(file):
        return file["generators"]["gas"]["marginal_cost"]

    file = merge_patch(NETWORK, patch("time,gas.marginal_cost\n2030-01-13T12:00Z,80", NETWORK))
    one_more = "time,town\n2030-01-13T15:00Z,5"
    assert cost(patch(one_more, file)) == [50, 80, 50, 50, 50]

    moved = {"start": "2030-01-13T12:00Z", "loads": {"town": {"p_set": [1] * 6}}}
    follow_patch(file, moved, HOUR)
    assert cost(moved) == [80, 50, 50, 50, 50, 50]

    tomorrow = unix_ms(datetime(2030, 1, 14, tzinfo=UTC))
    constant = merge_patch(file, {"loads": {"town": {"p_set": 1}}})
    OwnFile(constant).open(Brief(periods=4, period_ms=3_600_000, start_unix_ms=tomorrow), {})

    replaced = merge_patch(file, {"generators": {"gas": {"marginal_cost": [1, 2, 3, 4]}}})
    with pytest.raises(InputError, match="marginal_cost: has no number"):
        patch(one_more, replaced)
