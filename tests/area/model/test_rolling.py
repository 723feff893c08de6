"""Files placed in time, units and ties carried into the next horizon, and outages."""

import json
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.generate import Settings, generate
from tieline.study import InputError, load_study, parse_area
from tieline.study.documents import Source
from tieline.study.grid_file import parse_grid
from tieline.study.times import unix_ms

from tests.area.handmade import PERIODS, RUNNING, inputs, plan
from tests.area.tasks.test_intraday import solve
from tests.catalogue.handmade import unit_document

DAWN, HOUR = datetime(2030, 1, 1, tzinfo=UTC), timedelta(hours=1)


def timed(
    hour: int, unit: Any = None, tie: Any = None, kept: int = 0, base: Any = None, **area: Any
) -> AreaInputs:
    """The handmade area over the horizon that begins so many hours after dawn."""
    brief = inputs(tie=tie).brief
    brief.start_unix_ms, brief.period_ms = unix_ms(DAWN + hour * HOUR), 3_600_000
    brief.from_period = kept
    if tie is None:
        del brief.ties[:]
    units = {"g": unit_document(20, 100, 10, **unit or {})}
    document = {"time_periods": PERIODS, "demand": 0, "reserves": 0, "thermal_generators": units}
    file = parse_area("a", brief, json.dumps(document | area).encode())
    return AreaInputs.over_horizon("a", file, brief, base)


def version(area: AreaInputs, made: Plan, hour: int = 0) -> Plan:
    """A plan as it comes back from the gateway."""
    flows = made.flows_mw if area.brief.ties else {}
    stamped = replace(made, flows_mw=flows, start=DAWN + hour * HOUR, initial=area.initial)
    return Plan.from_json("a", PERIODS, stamped.to_json())


def rules(area: AreaInputs, made: Plan) -> set[str]:
    return {violation.rule for violation in validate(area, made).violations} - {"balance"}


FORECAST: dict[str, Any] = {"start": "2030-01-01T03:00+01:00", "time_periods": 9}


def test_a_run_takes_its_own_hours_from_a_file() -> None:
    area = timed(4, demand=list(range(9)), **FORECAST)
    assert area.file.demand.tolist() == [2, 3, 4, 5, 6, 7]


def test_a_file_need_not_cover_the_past_but_must_cover_the_rest() -> None:
    base = version(timed(0), plan([0] * PERIODS))
    assert timed(0, kept=2, base=base, **FORECAST).file.time_periods == PERIODS
    for hour, start in ((0, 1), (6, 0)):
        with pytest.raises(InputError, match=r"areas/a.json: start: .* do not cover 2030-01-01T0"):
            timed(hour, kept=start, base=base, **FORECAST)


def test_a_patch_written_for_another_day_is_rejected() -> None:
    file = json.dumps({"demand": 0, "reserves": 0, "thermal_generators": {}} | FORECAST).encode()
    with pytest.raises(InputError, match="start: differs"):
        parse_area("a", inputs().brief, file, b'{"start": "2030-01-02T00:00Z"}')


def test_minimum_times_add_up_over_several_rolls() -> None:
    unit, base = RUNNING | {"time_up_t0": 2, "time_up_minimum": 13}, None
    obliged = []
    for hour in (0, 4, 8, 12):
        area = timed(hour, unit, base=base)
        obliged.append(int(build_problem(area).units[0].must_be_on.sum()))
        base = version(area, plan([20] * PERIODS), hour)
    assert obliged == [6, 6, 3, 0]


@pytest.mark.parametrize(
    ("unit", "before", "after", "rule"),
    [
        ({"time_up_minimum": 3}, plan([0, 0, 0, 20, 20, 20]), plan([20, 0, 0, 0, 0, 0]), "min_up"),
        ({"time_down_minimum": 3}, plan([20, 20, 0, 0, 0, 0]), plan([20] * 6), "min_down"),
        ({"ramp_up_limit": 9}, plan([20] * 6), plan([30] * 6), "ramp_up"),
        ({"ramp_shutdown_limit": 25}, plan([20] * 6, 9), plan([0] * 6), "shutdown_limit"),
        ({}, plan([0] * 6, flow_mw=11), plan([0] * 6), "tie_ramp"),
    ],
)
def test_the_seam_binds_like_any_other_period(
    unit: Any, before: Plan, after: Plan, rule: str
) -> None:
    tie = {"ramp_mw": [10] * PERIODS}
    base = version(timed(0, unit, tie), before)
    rolled = timed(4, unit, tie, base=base)
    assert rules(rolled, after) == {rule}
    again = timed(4, unit, tie, base=version(rolled, after, 4))
    assert rules(again, after) == {rule}, "a second run over the horizon forgot the first's seam"
    assert rule not in rules(
        timed(7, unit | RUNNING | {"power_output_t0": 25}, tie, base=base), after
    )


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("start", [0, 2])
def test_a_rolled_plan_continues_the_last_as_one_long_plan(
    tmp_path: Path, seed: int, start: int
) -> None:
    """The long plan is judged by the study's own initial conditions, so nothing is carried."""
    generate(tmp_path, Settings(1, (6, 8), periods=12, period_minutes=120, seed=seed))
    study = load_study(tmp_path)
    (name,) = study.areas
    document = json.loads(study.area_json[name]) | {"start": DAWN.isoformat()}

    def horizon(shift: int, from_period: int, base: Plan | None) -> AreaInputs:
        brief = study.brief(name, from_period)
        brief.periods, brief.start_unix_ms = 8, unix_ms(DAWN + 2 * shift * HOUR)
        file = parse_area(name, brief, json.dumps(document).encode())
        return AreaInputs.over_horizon(name, file, brief, base)

    (first,), _ = solve(horizon(0, 0, None))
    (second,), _ = solve(horizon(4, start, Plan.from_json(name, 8, first.to_json())))

    def joined(one: Any, other: Any) -> Any:
        if isinstance(one, dict):
            return {key: joined(one[key], other[key]) for key in one if key != "initial"}
        return one[:4] + other if isinstance(one, list) else one

    whole = joined(json.loads(first.to_json()), json.loads(second.to_json()))
    long = Plan.from_json(name, 12, json.dumps(whole).encode())
    assert validate(AreaInputs.from_study(study, name), long).violations == ()


SLOW = RUNNING | {"must_run": 1, "ramp_down_limit": 10, "time_down_minimum": 2}


@pytest.mark.parametrize(
    ("outage", "on"),
    [
        ({"from": 1}, [1, 0, 0, 0, 0, 0]),
        ({"from": 0, "until": 2}, [1, 0, 1, 1, 1, 1]),  # it has rested since period 0
        ({"from": 1, "until": 2}, [1, 0, 0, 1, 1, 1]),  # it rests for longer than the outage
        ({"from": 3, "until": 4}, [1, 1, 1, 0, 0, 1]),
        ({"from": 2, "until": 5}, [1, 1, 0, 0, 0, 1]),  # too soon to ramp down for
        ({"from": "2030-01-01T03:59Z", "until": "2030-01-01T05:01Z"}, [1, 1, 1, 0, 0, 0]),
        ({"from": 0, "until": 1}, [1, 0, 1, 1, 1, 1]),
        ([{"from": 1}, {"from": 3, "until": 4}], [1, 0, 0, 0, 0, 0]),
        ([{"from": 1, "until": 2}, {"from": 5}], [1, 0, 0, 1, 1, 0]),
        ({"from": 27, "until": 28, "counted_from": "2029-12-31T00:00Z"}, [1, 1, 1, 0, 0, 1]),
    ],
)
def test_a_unit_is_off_during_its_outage(outage: Any, on: list[int]) -> None:
    units = {"g": unit_document(20, 100, 10, **SLOW), "spare": unit_document(0, 100, 99)}
    base = version(timed(0, SLOW), plan([50] * PERIODS))
    area = timed(0, kept=1, base=base, demand=50, thermal_generators=units, outages={"g": outage})
    (made,), _ = solve(area)
    assert made.thermal["g"].on.astype(int).tolist() == on
    stays_on = replace(made, thermal={**made.thermal, "g": base.thermal["g"]})
    assert ("min_down" if outage == {"from": 0, "until": 1} else "outage") in rules(area, stays_on)


def test_the_builder_and_the_validator_agree_on_a_must_run_unit_with_any_outages() -> None:
    """Each period in which the builder obliges the unit to run, the validator does too."""
    random = np.random.default_rng(1)
    for _ in range(150):
        up, down, was_on = (int(n) for n in random.integers([1, 1, 0], [4, 4, 2]))
        unit = RUNNING | {"must_run": 1, "time_up_minimum": up, "time_down_minimum": down}
        base = version(timed(0, unit), plan([20 * was_on] * PERIODS))
        periods = 1 + np.flatnonzero(random.random(PERIODS - 1) < 0.35)
        outages = {"g": [{"from": int(t), "until": int(t) + 1} for t in periods]}
        area = timed(0, unit, kept=1, base=base, outages=outages)
        on = [was_on, *build_problem(area).units[0].must_be_on]
        assert not rules(area, version(area, plan([20 * x for x in on])))
        for period in np.flatnonzero(on[1:]) + 1:
            fewer = plan([20 * x * (t != period) for t, x in enumerate(on)])
            assert "must_run" in rules(area, version(area, fewer))


def test_an_outage_without_a_date_or_an_end_does_not_begin_anew_in_each_horizon() -> None:
    first = timed(0, outages={"g": {"from": 4}})
    assert first.file.start
    as_sent: Any = {
        "outages": {"g": {"from": 4}},
        "x-events": {"first_start": str(first.file.start)},
    }
    rolled = timed(PERIODS, base=version(first, plan([0] * PERIODS)), **as_sent)
    assert (first.file.out("g").sum(), rolled.file.out("g").sum()) == (2, PERIODS)


@pytest.mark.parametrize(("most_mw", "on"), [(100, [0, 0, 1, 1, 1, 1]), (0, [0] * PERIODS)])
def test_a_must_run_unit_that_cannot_run_does_not_stop_a_roll(most_mw: int, on: list[int]) -> None:
    unit = SLOW | {"time_down_minimum": 3}
    base = version(timed(0, unit), plan([20, 20, 20, 20, 20, 0]))  # an outage has just ended
    revised = unit_document(20, 100, 10, **unit) | {"power_output_maximum": most_mw}
    units = {"g": revised, "spare": unit_document(0, 100, 5)}
    area = timed(PERIODS, base=base, demand=50, thermal_generators=units)
    (made,), _ = solve(area)
    assert made.thermal["g"].on.astype(int).tolist() == on
    assert not rules(area, made)


def test_a_quick_restart_after_a_roll_is_a_hot_start() -> None:
    """pglib-uc's (7) would go by the long rest before the horizon, and not by the stop in it."""
    unit = {"startup": [{"lag": 1, "cost": 5}, {"lag": 5, "cost": 1000}]}
    base = version(timed(0, unit), plan([0] * PERIODS))
    area = timed(PERIODS, unit, base=base, demand=[50, 0, 50, 50, 50, 50])
    assert solve(area)[1] == pytest.approx(1000 + 5 + 10 * 250)


def test_a_restart_costs_the_same_in_an_intraday_run_as_in_the_first() -> None:
    """pglib-uc's (7) goes by `time_down_t0`, even if the unit was running then."""
    startup = [{"lag": 1, "cost": 5}, {"lag": 6, "cost": 1000}]
    unit, demand = RUNNING | {"time_down_t0": 4, "startup": startup}, [50, 50, 0, 50, 50, 50]
    first = timed(0, unit, demand=demand)
    (made,), cost = solve(first)
    rest = timed(0, unit, kept=1, base=version(first, made), demand=demand)
    assert (cost, solve(rest)[1]) == pytest.approx((1000 + 10 * 250, 1000 + 10 * 200))


def test_a_distant_outage_is_no_excuse_to_trip() -> None:
    base = version(timed(0, SLOW), plan([50] * PERIODS))
    area = timed(0, SLOW, kept=1, base=base, outages={"g": {"from": 5}})
    assert rules(area, version(area, plan([50, 0, 0, 0, 0, 0]))) == {"ramp_down", "must_run"}


def test_an_outage_names_a_unit() -> None:
    with pytest.raises(InputError, match=r"outages\.h: is not a generator"):
        timed(0, outages={"h": {"from": 1}})


def test_ties_do_not_keep_their_last_limits() -> None:
    tie = {"from": "a", "to": "b", "limit_mw": [1, 2, 3]}
    grid = {"periods": 3, "areas": ["a", "b"], "ties": {"t": tie}, "start": DAWN.isoformat()}
    with pytest.raises(InputError, match=r"ties.t.limit_mw: has no number"):
        parse_grid(Source("grid.json", json.dumps(grid).encode())).at(DAWN + HOUR)


def test_an_area_that_has_lost_its_plan_does_not_say_that_there_is_no_version() -> None:
    whole = inputs()
    whole.brief.from_period = 2
    with pytest.raises(InputError, match="there is no version"):
        AreaInputs(whole.name, whole.content, whole.brief)
    whole.brief.base_version = 9
    with pytest.raises(InputError, match="has no plan of version 9"):
        AreaInputs(whole.name, whole.content, whole.brief)
