"""What `revise` and `load` say of a new file, and which changes they must be told are meant."""

from datetime import timedelta

import pytest
from tieline.study import InputError
from tieline.study.changes import Comparison
from tieline.study.remarks import remarks_on

HOUR = timedelta(hours=1)
OLD = {"start": "2030-01-31T00:00Z", "time_periods": 48, "demand": [300] * 48, "reserves": 0}


def compared(changes, old=OLD, period=HOUR):
    return Comparison(old, old | changes, period, periods=24)


def test_it_names_the_series_the_times_and_the_totals():
    demand = [300] * 14 + [400, 300, 500] + [300] * 31
    assert compared({"demand": demand}, period=HOUR / 4).lines() == [
        "demand, in 2 periods from 2030-01-31T03:30:00Z to 2030-01-31T04:00:00Z: "
        "150 MWh before, 225 MWh now."
    ]
    assert compared({}).lines() == ["No number has changed."]


def test_a_file_that_begins_later_is_compared_hour_by_hour():
    old = OLD | {"demand": [*range(48)]}
    later = {"start": "2030-02-01T00:00Z", "demand": [*range(24, 47), 50, *[10] * 24]}
    changed, added = (change._asdict() for change in compared(later, old).changes)
    assert changed == {
        "series": "demand",
        "first": "2030-02-01T23:00:00Z",
        "last": "2030-02-01T23:00:00Z",
        "periods": 1,
        "unit": "MWh",
        "before": 47,
        "after": 50,
    }
    assert (added["first"], added["before"], added["after"]) == ("2030-02-02T00:00:00Z", None, 240)


def test_periods_that_a_series_has_lost_are_named():
    old = {"solver": "pypsa", "start": OLD["start"], "loads": {"town": {"p_set": [100] * 48}}}
    said = compared({"loads": {"town": {"p_set": [100] * 24}}}, old).lines()
    assert said == [
        "loads.town.p_set, in 24 periods from 2030-02-01T00:00:00Z to 2030-02-01T23:00:00Z: "
        "2,400 MWh before, nothing now."
    ]


def test_other_series_show_their_mean_and_other_fields_their_names():
    old = {"time_periods": 2, "demand": 1, "reserves": 0, "thermal_generators": {"g": {"x": 1}}}
    units = {"g": {"x": 2, "cost_factor": [1, 3]}, "h": {}}
    assert compared({"thermal_generators": units}, old).lines() == [
        "thermal_generators.g.cost_factor, in period 1: a mean of 1 before, 3 now.",
        "These have changed too: thermal_generators.g.x, thermal_generators.h.",
    ]


def network(**loads):
    return {"solver": "pypsa", "loads": {name: {"p_set": mw} for name, mw in loads.items()}}


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (OLD, OLD | {"demand": [300] * 24 + [30] * 24}),
        (OLD, OLD | {"demand": 3000}),
        (OLD, OLD | {"demand": [0] * 24 + [300] * 24}),
        (OLD, OLD | {"demand": [0.31] * 3 + [300] * 45}),
        (OLD, OLD | {"start": "2030-03-01T00:00Z", "demand": 0.3}),
        (network(a=100, b=[200] * 24), network(a=0.1, b=[0.2] * 24)),
        (OLD, network(a=3e5)),
        (OLD, OLD | {"time_periods": 56, "demand": [300] * 48 + [3e8] * 8}),
    ],
)
def test_a_tenfold_day_or_a_thousandfold_part_of_one_is_not_taken_unasked(old, new):
    with pytest.raises(InputError, match=r"a\.json: demand: .*MWh.*MW.*--replace"):
        Comparison(old, new, HOUR, periods=24).check_demand("a.json", "--replace")


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (OLD, OLD | {"demand": [31] * 48}),
        (OLD, OLD | {"demand": [0, 0, 9000] + [300] * 45}),
        (OLD, OLD | {"time_periods": 49, "demand": [300] * 48 + [20]}),
        (OLD | {"demand": 0}, OLD),
        (network(a=100, b=200), network(a=295, b=5)),
        ({"solver": "ours:Solver", "demand": 1}, {"solver": "ours:Solver", "demand": 1000}),
    ],
)
def test_any_other_change_is(old, new):
    Comparison(old, new, HOUR, periods=24).check_demand("a.json", "--replace")


def units(**curves):
    points = {n: [{"mw": mw, "cost": cost} for mw, cost in curve] for n, curve in curves.items()}
    return {"thermal_generators": {name: {"piecewise_production": points[name]} for name in points}}


def test_a_unit_whose_curve_is_replaced_by_its_hull_is_named():
    """From 3,000 at 100 MW to 18,000 at 500, the line passes 200 MW at 6,750."""
    file = units(
        ccgt=[(100, 3000), (200, 12000), (500, 18000)],
        coal=[(500, 18000), (100, 3000), (200, 5000)],
        rounded=[(0, 0), (100, 3000.01), (200, 6000)],
        fixed=[(50, 900)],
    )
    (remark,) = remarks_on("a.json", file)
    assert "a.json" in remark
    assert remark.endswith("ccgt (6,750 for 12,000 at 200 MW).")


@pytest.mark.parametrize("solver", ["program", "ours:Engine"])
def test_an_own_engines_file_is_asked_how_its_searches_end(solver):
    (remark,) = remarks_on("a.json", {"solver": solver})
    assert '"always_finishes": true' in remark
    for file in ({"solver": solver, "always_finishes": False}, {"solver": "pypsa"}):
        assert remarks_on("a.json", file) == []


def test_a_networks_measurement_is_no_series():
    def network(mw):
        return {"solver": "pypsa", "generators": {"coal": {"measured": {"on": 1, "mw": mw}}}}

    said = Comparison(network(100), network(200), HOUR, periods=24).lines()
    assert said == ["These have changed: generators.coal.measured.mw."]
