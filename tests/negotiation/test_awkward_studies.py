"""Tiny studies on which a run once ended too soon, gave a false reason, or never ended."""

import json
from collections.abc import Iterable, Sequence
from itertools import count
from math import inf
from pathlib import Path
from typing import Any

import pytest
from tieline.area.engines.solver_choice import BIDS_ONLY, BIDS_ONLY_MILP
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.study import Study, load_study

from bench.rehearsal import Rehearsal, Setting, rehearse

Document = dict[str, Any]


def unit(most_mw: float, price: float, least_mw: float = 0, rise: float = 0.4) -> Document:
    """A must-run unit whose cost curve has four steps."""
    outputs_mw = [least_mw + (most_mw - least_mw) * step / 4 for step in range(5)]
    ramps = "ramp_up_limit", "ramp_down_limit", "ramp_startup_limit", "ramp_shutdown_limit"
    return dict.fromkeys(ramps, most_mw) | {
        "must_run": 1,
        "power_output_minimum": least_mw,
        "power_output_maximum": most_mw,
        "time_up_minimum": 1,
        "time_down_minimum": 1,
        "unit_on_t0": 1,
        "power_output_t0": least_mw,
        "time_up_t0": 5,
        "time_down_t0": 0,
        "startup": [{"lag": 1, "cost": 0}],
        "piecewise_production": [
            {"mw": mw, "cost": mw * price * (1 + rise * mw / most_mw)} for mw in outputs_mw
        ],
    }


def area(demand_mw: Sequence[float], *units: Document, **more: Any) -> Document:
    thermal = {f"g{number}": each for number, each in enumerate(units)}
    basics = {"time_periods": len(demand_mw), "demand": demand_mw, "reserves": 0}
    return basics | {"thermal_generators": thermal} | more


def study(folder: Path, ties: list[str], limit_mw: float, **areas: Document) -> Study:
    """Each area's name is a letter, and each tie is given by those of its ends."""
    grid = {
        "periods": areas["a"]["time_periods"],
        "areas": list(areas),
        "ties": {
            f"{ends}{number}": {"from": ends[0], "to": ends[1], "limit_mw": limit_mw}
            for number, ends in enumerate(ties)
        },
    }
    (folder / "areas").mkdir()
    (folder / "grid.json").write_text(json.dumps(grid))
    for name, document in areas.items():
        (folder / f"areas/{name}.json").write_text(json.dumps(document))
    return load_study(folder)


def play(
    study: Study,
    negotiator: Path,
    slow: str = "",
    engines: Iterable[str] = (),
    engine: str = BIDS_ONLY,
    improve_for_s: float | None = 0,
    base: Rehearsal | None = None,
    from_period: int = 0,
) -> Rehearsal:
    def floor(area: str, _seconds: float) -> float:
        return 40 if area in slow else 2

    setting = Setting(
        negotiator,
        floor=floor,
        floors_only=True,
        bids_only=tuple(engines),
        engine=engine,
        improve_for_s=improve_for_s,
        base=base,
        from_period=from_period,
    )
    return rehearse(study, setting)


class RefusedError(Exception):
    """A test that expects a dear schedule must not take a refusal for it, nor the reverse."""


def excess_cost(study: Study, run: Rehearsal) -> float:
    """As a share of the central optimum."""
    if not run.result:
        raise RefusedError(run.reason)
    cost, least = audit(study, run.result).cost, solve_central(study).cost
    assert cost is not None, "the schedule is invalid"
    assert least is not None, "the study has no schedule"
    assert run.gap_bound is None or run.gap_bound >= cost - least - 1e-3, "the bound is false"
    return cost / least - 1


@pytest.mark.parametrize("lacking_mw", [30, 300])
def test_engines_go_on_while_the_price_of_a_scarce_hour_is_climbing(
    lacking_mw: float, negotiator: Path, tmp_path: Path
) -> None:
    north = area([5000] * 18 + [10000] + [5000] * 5, unit(10000, 20), unit(1000, 5000, rise=0))
    demand_mw = [6000] * 18 + [10000 + lacking_mw] + [6000] * 5
    south = area(demand_mw, unit(10000, 30), shedding_price=20000)
    scarce = study(tmp_path, ["ab"], 2000, a=north, b=south)
    assert excess_cost(scarce, play(scarce, negotiator, engines="ab")) < 2e-3


def scarce_hours(folder: Path, lacking_mw: float, peak_price: float, ties: str = "ab") -> Study:
    """In three hours b lacks some power, and only a has any to spare."""
    north = [10000, 4400, 4200, 4800, 10000, 10000]
    south = [10000 + lacking_mw, 6200, 7100, 6300, 10000 + lacking_mw, 10000 + lacking_mw]
    areas = {
        "a": area(north, unit(10000, 20), unit(2000, peak_price, rise=0)),
        "b": area(south, unit(10000, 30), shedding_price=20000),
        "c": area([5000, 3000, 2800, 3200, 5000, 5000], unit(5000, 25), shedding_price=20000),
    }
    return study(folder, ties.split(), 2000, **{a: areas[a] for a in areas if a in ties})


@pytest.mark.parametrize(("slow", "engines"), [("a", "a"), ("", "a"), ("a", "")])
def test_no_load_is_shed_for_want_of_asking_the_area_that_has_spare_units(
    slow: str, engines: str, negotiator: Path, tmp_path: Path
) -> None:
    scarce = scarce_hours(tmp_path, 10, 1000)
    assert excess_cost(scarce, play(scarce, negotiator, slow, engines)) < 5e-3


@pytest.mark.parametrize("improve_for_s", [0, None])
@pytest.mark.parametrize(
    ("hours", "engines"),
    [
        ((5, 5000), ""),
        ((50, 5000), ""),
        ((10, 5000), "a"),
        ((10, 300, "ac cb"), ""),
        ((5, 5000, "ac cb"), ""),
    ],
)
def test_the_last_mw_of_a_slow_areas_plan_are_not_followed_at_any_price(
    hours: Any, engines: str, improve_for_s: float | None, negotiator: Path, tmp_path: Path
) -> None:
    scarce = scarce_hours(tmp_path, *hours)
    run = play(scarce, negotiator, "a", engines, improve_for_s=improve_for_s)
    assert excess_cost(scarce, run) < 5e-3


def test_an_engine_that_is_spared_is_not_sent_past_its_answer(
    negotiator: Path, tmp_path: Path
) -> None:
    scarce = scarce_hours(tmp_path, 10, 5000)
    assert excess_cost(scarce, play(scarce, negotiator, slow="a", engines="b")) < 1e-3


@pytest.mark.parametrize(
    ("hours", "engines"),
    # The last two agree in the last half minute before their deadline.
    [((10, 1000), "a"), ((50, 5000, "ac cb"), "b"), ((10, 5000, "ac cb"), "b")],
)
def test_these_runs_do_not_depend_on_the_speed_of_the_machine(
    hours: Any, engines: str, negotiator: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    scarce = scarce_hours(tmp_path, *hours)
    usual = play(scarce, negotiator, "a", engines)
    monkeypatch.setattr("bench.rehearsal._processor_s", count(step=3).__next__)
    laboured = play(scarce, negotiator, "a", engines)
    assert laboured.processor_seconds >= 3 * laboured.rounds
    assert (laboured.seconds, laboured.result) == (usual.seconds, usual.result)


def test_a_relief_that_drags_on_does_not_hold_back_the_agreement(
    negotiator: Path, tmp_path: Path
) -> None:
    scarce, last_call_s = scarce_hours(tmp_path, 5, 5000, "ac cb"), inf

    def floor(area: str, seconds: float) -> float:
        return 2 if area != "a" else 40 if seconds < last_call_s else 1000

    setting = Setting(negotiator, floor=floor, floors_only=True, improve_for_s=0)
    relieved = rehearse(scarce, setting)
    last_call_s = relieved.seconds - 60
    run = rehearse(scarce, setting)
    assert excess_cost(scarce, run) > excess_cost(scarce, relieved)
    assert run.seconds < last_call_s + 6 * 40 + 20


def test_a_scarce_hour_is_met_cheaply_across_a_third_area(negotiator: Path, tmp_path: Path) -> None:
    scarce = scarce_hours(tmp_path, 50, 5000, "ac cb")
    assert excess_cost(scarce, play(scarce, negotiator, "a", "b")) < 5e-3


def test_a_shortage_beside_a_slow_area_is_proved(negotiator: Path, tmp_path: Path) -> None:
    demands_mw = {"a": [400, 400], "b": [600, 600], "c": [500, 1250], "d": [500, 1050]}
    areas = {name: area(mw, unit(1000, mw[0] / 15)) for name, mw in demands_mw.items()}
    run = play(study(tmp_path, ["ab", "bc", "cd"], 100, **areas), negotiator, slow="a")
    assert "no agreement exists" in str(run.reason)


def test_a_proof_names_the_period_in_which_an_engines_area_is_short(
    negotiator: Path, tmp_path: Path
) -> None:
    importer = area([400, 1100, 400], unit(1000, 20))
    short = area([300] * 3, unit(1000, 50), reserves=[1020, 0, 0])
    run = play(study(tmp_path, ["ab"], 300, a=importer, b=short), negotiator, engines="b")
    ending = ": b is short in period 0, or in surplus; tie ab0 in period 0"
    assert str(run.reason).endswith(ending)


def test_a_proof_does_not_take_a_surplus_for_a_shortage(negotiator: Path, tmp_path: Path) -> None:
    glutted = area([600, 100], unit(1000, 20, least_mw=500))
    glut = study(tmp_path, ["ab"], 100, a=area([400, 400], unit(1000, 50)), b=glutted)
    assert ": b is short in period 1, or in surplus;" in str(play(glut, negotiator).reason)


@pytest.mark.parametrize(
    ("ties", "slow", "engines"),
    [(9, "", ""), (2, "b", ""), (9, "b", ""), (2, "", "ab"), (2, "ab", "ab"), (9, "ab", "")],
)
def test_a_small_shortage_is_proved(
    ties: int, slow: str, engines: str, negotiator: Path, tmp_path: Path
) -> None:
    exporter = area([1000] * 4, unit(2000, 20))
    importer = area([1500, 1500, 3003, 1500], unit(2000, 50))
    short = study(tmp_path, ["ab"] * ties, 1800 / ties, a=exporter, b=importer)
    run = play(short, negotiator, slow, engines)
    assert "no agreement exists" in str(run.reason)
    assert str(run.reason).endswith("period 2")


def test_a_small_surplus_is_proved_in_the_first_attempt(negotiator: Path, tmp_path: Path) -> None:
    """As at a solar noon, the units cannot get out of the way of what must be taken."""
    sun = {"sun": {"power_output_minimum": [0, 1603, 0], "power_output_maximum": [0, 1603, 0]}}
    sunny = area([1000] * 3, unit(2000, 20, 200), renewable_generators=sun)
    noon = study(tmp_path, ["ab"] * 9, 200, a=sunny, b=area([1000] * 3, unit(2000, 50, 200)))
    run = play(noon, negotiator)
    assert str(run.reason).startswith("no agreement exists, even with fractional commitments")
    assert str(run.reason).endswith("period 1")
    assert run.rounds < 30


def test_a_start_up_lag_above_the_minimum_down_time_only_widens_the_bound(
    negotiator: Path, tmp_path: Path
) -> None:
    startups = [{"lag": 2, "cost": 500}, {"lag": 4, "cost": 2000}]
    peaker = unit(200, 40, 100, rise=0) | {"must_run": 0, "startup": startups}
    units = unit(300, 10, rise=0), peaker, unit(500, 90, rise=0)
    dipping = area([500] * 5 + [300] + [500] * 6, *units)
    lagging = study(tmp_path, ["ab"], 50, a=dipping, b=area([300] * 12, unit(1000, 60, rise=0)))
    assert excess_cost(lagging, play(lagging, negotiator)) < 1e-3


def test_engines_agree_across_a_tie_without_a_limit(negotiator: Path, tmp_path: Path) -> None:
    cheap, dear = area([40, 70], unit(100, 20)), area([60, 50], unit(100, 50))
    unlimited = study(tmp_path, ["ab"], 1e9, a=cheap, b=dear)
    assert excess_cost(unlimited, play(unlimited, negotiator, engines="ab")) < 0.01


def test_a_price_of_shedding_is_found_beside_a_slow_area(negotiator: Path, tmp_path: Path) -> None:
    def windy(demand_mw: float, wind_mw: float, shedding_price: float) -> Document:
        wind = {"w": {"power_output_minimum": 0, "power_output_maximum": [wind_mw]}}
        return area([demand_mw], renewable_generators=wind, shedding_price=shedding_price)

    dark = study(tmp_path, ["ab"], 100, a=windy(21, 5.7, 10000), b=windy(19.2, 5, 20))
    assert excess_cost(dark, play(dark, negotiator, slow="b")) < 0.01


def test_an_engine_agrees_although_no_price_balances_its_whole_units(
    negotiator: Path, tmp_path: Path
) -> None:
    def block(mw: float) -> Document:
        return unit(mw, 0, mw) | {"must_run": 0, "piecewise_production": [{"mw": mw, "cost": 0}]}

    lumpy = area([240.9], block(87.37), block(156.79))
    spare = unit(188.34, 20, 98.63, rise=0)
    other = area([133.5], unit(118.57, 0, 64.4), spare)
    alternating = study(tmp_path, ["ab"], 95, a=lumpy, b=other)
    run = play(alternating, negotiator, engines="a")
    assert run.result, run.reason


def test_a_scarce_hour_is_priced_in_time_between_a_slow_area_and_an_engine(
    negotiator: Path, tmp_path: Path
) -> None:
    scarce = scarce_hours(tmp_path, 10, 5000)
    assert excess_cost(scarce, play(scarce, negotiator, slow="a", engines="b")) < 5e-3


@pytest.mark.parametrize(
    ("hours", "slow", "engines"),
    [
        ((5, 300), "a", "a"),
        ((5, 300, "ac cb"), "a", "b"),
        ((10, 5000, "ac cb"), "a", "b"),
        ((10, 5000, "ab bc"), "b", "abc"),
    ],
)
def test_a_scarce_hour_is_priced_within_twenty_calls(
    hours: Any, slow: str, engines: str, negotiator: Path, tmp_path: Path
) -> None:
    scarce = scarce_hours(tmp_path, *hours)
    assert excess_cost(scarce, play(scarce, negotiator, slow, engines)) < 5e-3


def test_three_engines_with_large_units_agree_within_twenty_calls(negotiator: Path) -> None:
    lumpy = load_study(Path(__file__).parent / "lumpy-engines")
    assert excess_cost(lumpy, play(lumpy, negotiator, "a1", lumpy.areas, BIDS_ONLY_MILP)) < 0.25


def test_engines_without_ties_have_no_mismatch_to_share(negotiator: Path, tmp_path: Path) -> None:
    """The only unit of a cannot run as low as its demand, which no price can prove."""
    large = unit(100, 30, 50) | {"must_run": 0}
    apart = study(tmp_path, [], 0, a=area([60, 30], large), b=area([60, 60], unit(100, 20)))
    setting = Setting(
        negotiator, floor=lambda *_: 2, floors_only=True, bids_only=("a", "b"), deadline_s=120
    )
    run = rehearse(apart, setting)
    assert (run.result, run.reason) == (None, "deadline")


def test_free_units_agree_in_forty_rounds_although_shedding_costs_billions(
    negotiator: Path,
) -> None:
    """With shedding at thousands, the same study takes 13 rounds."""
    free = load_study(Path(__file__).parent / "free-units")
    setting = Setting(
        negotiator, deadline_s=10, floor=lambda *_: 0.25, floors_only=True, improve_for_s=0
    )
    if not (run := rehearse(free, setting)).result:
        raise RefusedError(run.reason)
    assert audit(free, run.result).cost == 0


def test_quick_areas_agree_although_one_is_far_cheaper_than_the_others(negotiator: Path) -> None:
    uneven = load_study(Path(__file__).parent / "cheap-neighbour")
    assert excess_cost(uneven, play(uneven, negotiator)) < 0.05


@pytest.mark.parametrize("improve_for_s", [0, 70])
def test_no_load_is_shed_to_supply_an_area_that_spills_wind(
    improve_for_s: float, negotiator: Path, tmp_path: Path
) -> None:
    """In the second hour the unit's least output is 2 MW more than both areas can take."""

    def windy(demand_mw: list[float], least_mw: list[float], *units: Document) -> Document:
        most_mw = [mw / 0.6 for mw in least_mw]
        wind = {"w": {"power_output_minimum": least_mw, "power_output_maximum": most_mw}}
        return area(demand_mw, *units, renewable_generators=wind, shedding_price=10000)

    large = unit(135, 60, 27, rise=0) | {"must_run": 0}
    areas = {"a": windy([34, 38], [0, 24.5], large), "b": windy([18, 19], [7, 7.5])}
    gusty = study(tmp_path, ["ba"], 35, **areas)
    run = play(gusty, negotiator, "", "a", BIDS_ONLY_MILP, improve_for_s)
    assert excess_cost(gusty, run) < 5e-3


def test_a_large_unit_is_not_kept_on_to_follow_a_slow_areas_plan(
    negotiator: Path, tmp_path: Path
) -> None:
    def windy(demand_mw: list[float], wind_mw: list[float], *curve: tuple[float, int]) -> Document:
        least_mw = [0.6 * mw for mw in wind_mw]
        wind = {"w": {"power_output_minimum": least_mw, "power_output_maximum": wind_mw}}
        points = [{"mw": mw, "cost": cost} for mw, cost in curve]
        large = unit(curve[1][0], 0, curve[0][0]) | {"must_run": 0, "piecewise_production": points}
        return area(demand_mw, large, renewable_generators=wind)

    cheap = windy([51.3, 50.2], [16, 28.2], (30.7, 1027), (121.5, 3416))
    dear = windy([13.8, 13.6], [9.8, 26.7], (13.2, 1089), (44, 3053))
    lumpy = study(tmp_path, ["ba"], 1e9, a=cheap, b=dear)
    assert excess_cost(lumpy, play(lumpy, negotiator, "a", "b", BIDS_ONLY_MILP)) < 0.05


def test_congested_networks_agree_where_power_is_free(negotiator: Path) -> None:
    """Their solver's prices are then only its noise, which must not become the money scale."""
    free = load_study(Path(__file__).parent / "free-power")
    run = play(free, negotiator)
    assert run.result, run.reason
    assert audit(free, run.result).cost is not None
