"""Each kind of day is feasible if it is meant to be, and hard in the way that its name says."""

import hashlib
import json
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.generate import Day, Fleet, GeneratedStudy, Networks, Settings, generate
from tieline.generate.updates import update_periods
from tieline.reference.audit import audit
from tieline.reference.central import Outcome, relax_central, solve_central
from tieline.study import InputError, load_study, scenario_names

SMALL = Settings(areas=5, generators=(20, 30), periods=24)
FLEETS = pytest.mark.parametrize("fleet", [Fleet.SYNTHETIC, Fleet.PGLIB])


def day(folder: Path, kind: Day, **changes: Any) -> GeneratedStudy:
    return generate(folder, replace(SMALL, day=kind, **changes))


def spare_mw(area: dict[str, Any]) -> Any:
    return capacity_mw(area) - area["demand"] - area["reserves"]


def capacity_mw(area: dict[str, Any]) -> Any:
    generators = [*area["thermal_generators"].values(), *area["renewable_generators"].values()]
    return sum(np.array(generator["power_output_maximum"]) for generator in generators)


def least_spare_share(study: GeneratedStudy) -> Any:
    areas = study.areas.values()
    return np.min(sum(map(spare_mw, areas)) / sum(map(capacity_mw, areas)))


def test_ordinary_days_stay_as_they_were(tmp_path: Path) -> None:
    """Published figures name their studies by seed."""
    study = generate(tmp_path, SMALL)
    text = json.dumps([study.grid, study.areas, study.scenarios])
    assert hashlib.sha256(text.encode()).hexdigest()[:16] == "b32ab458783bb492"


@pytest.mark.parametrize("kind", [kind for kind in Day if kind is not Day.SHORTAGE])
@pytest.mark.parametrize(
    "changes",
    [
        {"fleet": Fleet.PGLIB, "networks": Networks.ALL},
        {"periods": 40, "period_minutes": 15, "seed": 2},
        {"periods": 1, "generators": (1, 2)},
    ],
    ids=["pglib", "quarter-hours", "tiny"],
)
def test_the_witness_is_valid(tmp_path: Path, kind: Day, changes: dict[str, Any]) -> None:
    witness = day(tmp_path, kind, **changes).witness()
    assert audit(load_study(tmp_path), witness).violations == ()


@FLEETS
@pytest.mark.parametrize("seed", range(3))
def test_a_scarce_day_has_little_to_spare(tmp_path: Path, fleet: Fleet, seed: int) -> None:
    study = day(tmp_path, Day.SCARCE, fleet=fleet, seed=seed)
    assert 0.002 <= least_spare_share(study) <= 0.05
    assert any(min(spare_mw(area)) < 0 for area in study.areas.values())


@FLEETS
def test_a_shortage_has_no_schedule(tmp_path: Path, fleet: Fleet) -> None:
    assert -0.021 <= least_spare_share(day(tmp_path, Day.SHORTAGE, fleet=fleet)) <= -0.004
    assert relax_central(load_study(tmp_path)).outcome == Outcome.INFEASIBLE_RELAXATION


def test_a_priced_shortage_is_the_same_day_with_a_schedule(tmp_path: Path) -> None:
    size = {"areas": 2, "generators": (5, 8), "periods": 8}
    unpriced, priced = (day(tmp_path, kind, **size) for kind in (Day.SHORTAGE, Day.PRICED_SHORTAGE))
    assert all(area.items() < priced.areas[name].items() for name, area in unpriced.areas.items())
    study = load_study(tmp_path)
    central = solve_central(study, gap=0.01)
    assert central.result is not None
    found = audit(study, central.result)
    assert found.violations == ()
    assert found.cost == pytest.approx(central.cost)
    assert found.shed_mwh + found.reserve_short_mwh > 0


@FLEETS
def test_solar_must_be_taken_and_meets_most_of_the_noon_load(tmp_path: Path, fleet: Fleet) -> None:
    for area in day(tmp_path, Day.SOLAR, fleet=fleet).areas.values():
        (farm,) = area["renewable_generators"].values()
        assert farm["power_output_minimum"] == farm["power_output_maximum"]
        assert 0.599 <= farm["power_output_minimum"][12] / area["demand"][12] <= 0.901


def test_with_negative_prices_more_demand_at_night_costs_less(tmp_path: Path) -> None:
    def cost_with_more_demand(name: str, extra_mw: float) -> Any:
        study = day(tmp_path, Day.NEGATIVE_PRICES, areas=3, periods=12, networks=Networks.NONE)
        study.areas[name]["demand"][5] += extra_mw
        study.write(tmp_path)
        return relax_central(load_study(tmp_path)).bound

    names = "northmarch", "velden-basin", "corran-coast"
    assert min(cost_with_more_demand(n, 10) for n in names) < cost_with_more_demand(names[0], 0)


def test_prices_differ_a_hundredfold_across_some_tie(tmp_path: Path) -> None:
    study = day(tmp_path, Day.PRICE_STEPS)
    costs = audit(load_study(tmp_path), study.witness()).area_costs
    prices = {name: (costs[name] or 0) / sum(a["demand"]) for name, a in study.areas.items()}
    ratios = [prices[tie["from"]] / prices[tie["to"]] for tie in study.grid["ties"].values()]
    assert max(*ratios, 1 / min(ratios)) > 50


def test_some_border_is_open(tmp_path: Path) -> None:
    ties = day(tmp_path, Day.OPEN_BORDERS).grid["ties"].values()
    assert max(tie["limit_mw"] for tie in ties) == 1e9


def test_a_few_units_dwarf_the_others(tmp_path: Path) -> None:
    for area in day(tmp_path, Day.LARGE_UNITS, areas=2, generators=(200, 200)).areas.values():
        sizes_mw = np.array(
            [u["power_output_maximum"] for u in area["thermal_generators"].values()]
        )
        assert 2 <= sum(sizes_mw > 15 * np.median(sizes_mw)) <= 4


def test_the_corridor_cannot_take_every_rival_station(tmp_path: Path) -> None:
    study = day(tmp_path, Day.RIVAL_STATIONS)
    _, *pocket = study.areas.values()
    stations = [area["thermal_generators"]["station"] for area in pocket[1:]]
    room_mw = study.grid["ties"]["velden-basin-northmarch-1"]["limit_mw"]
    room_mw += np.max(sum(np.array(area["demand"]) for area in pocket))
    assert 1600 < room_mw < sum(station["power_output_minimum"] for station in stations)
    assert scenario_names(tmp_path).count("rota") == 1
    with pytest.raises(InputError, match="--areas"):
        day(tmp_path, Day.RIVAL_STATIONS, areas=4)


def test_each_update_is_small_and_keeps_the_past_of_the_one_before(tmp_path: Path) -> None:
    settings = replace(SMALL, areas=1, updates=5)
    before = generate(tmp_path, settings).areas["northmarch"]["demand"]
    for scenario, period in update_periods(settings).items():
        patch = json.loads(load_study(tmp_path, scenario).patch_json["northmarch"])
        assert patch["demand"][:period] == before[:period]
        assert 0 < max(np.abs(np.divide(patch["demand"], before) - 1)) < 0.005
        before = patch["demand"]
    generate(tmp_path, replace(settings, updates=0))
    assert not any(name.startswith("update") for name in scenario_names(tmp_path))
