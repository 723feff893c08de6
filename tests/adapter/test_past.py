"""Model files and PyPSA networks in runs that follow one another."""

import json
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.adapter.pypsa.history import RECOUNTED, SUBJECT
from tieline.area.engines.own.engine import OwnEngine
from tieline.area.engines.own.model import OwnModel
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.tasks.answers import Tasks
from tieline.area.tasks.standing import standing_plan
from tieline.area.validator import validate
from tieline.common.arrays import Floats
from tieline.common.engine_error import EngineError
from tieline.common.pypsa_plans import counter_name
from tieline.solvers.relaxation import prices_only
from tieline.study import InputError, load_study
from tieline.study.documents import merge_patch
from tieline.v1.border_pb2 import Answer, CertifyTask, Task
from tieline.v1.worker_pb2 import Job

from tests.adapter.example import example_study, faults
from tests.cluster.rig import write_json

pytest.importorskip("pypsa", reason="`make test` installs it")

Json = dict[str, Any]
COAL = {"bus": "b", "p_nom": 100, "marginal_cost": 20, "carrier": "coal"}
LAKE = {"bus": "b", "p_nom": 50, "max_hours": 20, "p_min_pu": 0, "state_of_charge_initial": 900}
LEVEL = "storage_units/lake/state_of_charge"


def time(hour: int) -> str:
    return f"{datetime(2030, 1, 1, tzinfo=UTC) + timedelta(hours=hour):%Y-%m-%dT%H:%MZ}"


def network(**changes: Any) -> Json:
    file = {
        "solver": "pypsa",
        "shedding": {},
        "start": time(0),
        "tie_bus": {"link": "b"},
        "buses": {"b": {}},
        "loads": {"load": {"bus": "b", "p_set": 100}},
        "generators": {"clean": {"bus": "b", "p_nom": 200, "marginal_cost": 80}},
        "carriers": {"coal": {"co2_emissions": 1}},
    }
    return dict(merge_patch(file, changes))


def budget(tonnes: float) -> Json:
    return {"co2": {"sense": "<=", "constant": tonnes}}


class Days:
    """One area's versions, over a horizon of four hours."""

    def __init__(self, folder: Path, limit_mw: float = 0) -> None:
        self.folder, self._limit_mw = folder, limit_mw
        self.plan: Plan | None = None
        self._committed: dict[str, dict[int, float]] = {}

    def model_file(self, periods: int, rows: str = "", oil_price: float = 90) -> Json:
        costs = (f"{20 + t} gas_{t} + {oil_price} oil_{t}" for t in range(periods))
        balances = (f" b{t}: gas_{t} + oil_{t} - link_{t} = 100\n" for t in range(periods))
        bounds = (f" link_{t} free\n gas_{t} <= 100\n" for t in range(periods))
        (self.folder / "areas").mkdir(exist_ok=True)
        (self.folder / "areas/own.lp").write_text(
            f"Min\n{' + '.join(costs)}\nst\n{''.join(balances)}{rows}\nBounds\n{''.join(bounds)}End"
        )
        file = {"solver": "model-file", "model_file": "own.lp", "typical_price": 40, "stores": []}
        return file | {"start": time(0), "exports": {"link": "link_{t}"}}

    def inputs(self, file: Json, hour: int = 0, from_period: int = 0) -> AreaInputs:
        ties = {"link": {"from": "own", "to": "town", "limit_mw": self._limit_mw}}
        grid = {"periods": 4, "start": time(hour), "areas": ["own", "town"], "ties": ties}
        write_json(self.folder / "grid.json", grid)
        write_json(self.folder / "areas/own.json", file)
        study = load_study(self.folder, only=["own"])
        return AreaInputs.from_study(study, "own", from_period, self.plan)

    def run(self, file: Json, hour: int = 0, from_period: int = 0) -> Plan:
        model = OwnModel(inputs := self.inputs(file, hour, from_period))
        terms = prices_only(np.zeros(model.terms.shape), 0)
        made = model.plan(model.solve(terms, model.nothing_fixed(), integral=True))
        self.plan = Plan.from_json("own", 4, made.to_json())
        assert validate(inputs, self.plan).violations == ()
        for name in {*self._committed, *self.plan.series}:
            values = self.plan.series.get(name, np.zeros(4))
            self._committed.setdefault(name, {}).update(enumerate(values, hour))
        return self.plan

    def committed(self, name: str) -> Floats:
        return np.array([value for _, value in sorted(self._committed[name].items())])


def test_a_budget_remembers_a_unit_that_has_tripped(tmp_path: Path) -> None:
    days, other = Days(tmp_path), COAL | {"marginal_cost": 40}
    first = COAL | {"marginal_cost": [20, 21, 22, 23]}
    days.run(network(generators={"one": first, "two": other}, global_constraints=budget(250)))
    for from_period in (2, 2, 3):
        days.run(network(generators={"two": other}, global_constraints=budget(250)), 0, from_period)
    used = days.committed("generators/one/p").sum() + days.committed("generators/two/p").sum()
    assert used == pytest.approx(250)


def test_a_budget_that_now_limits_another_fuel_is_not_charged_with_the_old_one(tmp_path):
    def limiting(fuel, mwh):
        limit = {"type": "operational_limit", "carrier_attribute": fuel, "sense": "<="}
        coal = COAL | {"marginal_cost": [10, 10, 70, 70]}
        generators = {"coal": coal, "gas": COAL | {"carrier": "gas"}}
        return network(
            generators=generators, global_constraints={"fuel": limit | {"constant": mwh}}
        )

    days = Days(tmp_path)
    days.run(limiting("coal", 400))
    for from_period in (2, 3):
        days.run(limiting("gas", 150), 0, from_period)
        assert days.committed("generators/gas/p").sum() == pytest.approx(150)


def as_stored(plan: Plan, counters: dict[str, Floats]) -> Plan:
    """With these counters of an earlier release, and without those that it lacked."""
    series = {n: row for n, row in plan.series.items() if SUBJECT not in n and n != RECOUNTED}
    return replace(plan, series=series | counters)


@pytest.mark.parametrize("runs", [[(0, 2), (0, 3), (2, 0)], [(2, 0), (2, 1), (5, 0)]], ids=str)
def test_a_stored_plans_count_of_cyclic_storage_is_taken_off_its_budget(tmp_path, runs):
    lake = {"bus": "b", "p_nom": 50, "max_hours": 20, "carrier": "coal"}
    lake |= {"cyclic_state_of_charge": True, "state_of_charge_initial": 0}
    file = network(
        generators={"coal": COAL | {"p_nom": 50}},
        storage_units={"lake": lake | {"p_min_pu": 0, "p_max_pu": 0}},
        global_constraints=budget(180),
    )
    days = Days(tmp_path)
    series, level_mwh = days.run(file).series, np.full(4, 500.0)
    use = series["generators/coal/p"] - np.diff(level_mwh, prepend=0)
    counters = {LEVEL: level_mwh}
    counters |= {counter_name(k, "storage_units/lake"): level_mwh for k in ("level", "cycle")}
    for kind, values in ("use", use), ("used", use.cumsum()):
        counters[counter_name(kind, "global_constraints/co2")] = values
    assert days.plan
    days.plan = as_stored(days.plan, counters)
    with pytest.raises(InputError, match="co2: was counted by an earlier release"):
        days.run(file, *runs[0])
    file |= {
        "start": time(2),
        "global_constraints": budget(180 - series["generators/coal/p"][:2].sum()),
    }
    for hour, from_period in runs:
        days.run(file, hour, from_period)
    assert days.committed("generators/coal/p").sum() == pytest.approx(180)


def test_a_revised_store_does_not_change_what_a_stored_plan_has_counted(tmp_path):
    def file(**more):
        lake = {"bus": "b", "p_nom": 50, "max_hours": 20, "carrier": "coal", "p_min_pu": 0}
        lake |= {"state_of_charge_initial": 20, "state_of_charge_set": 0}
        return network(
            generators={"coal": COAL | {"p_nom": 50}},
            storage_units={"lake": lake | more},
            global_constraints=budget(180),
        )

    days = Days(tmp_path)
    days.plan = stored = as_stored(days.run(file()), {})
    used = counter_name("used", "global_constraints/co2")
    series = days.run(file(cyclic_state_of_charge=True), 0, 2).series
    assert series[used][2] == pytest.approx(stored.series[used][1] + series["generators/coal/p"][2])


def test_a_stored_plans_trip_counts_from_its_own_period(tmp_path):
    coal = COAL | {"committable": True, "p_min_pu": 0.4, "min_down_time": 3}
    file, days = network(generators={"coal": coal}), Days(tmp_path)
    days.run(file)
    file["recorded_outages"] = {"coal": {"from": time(1), "until": time(2)}}
    counter, status = counter_name("periods_on", "generators/coal"), "generators/coal/status"
    plan = days.run(file, 0, 1)
    early = {counter: np.array([plan.series[counter][0], -2, -3, -4])}
    days.plan = stored = as_stored(plan, early)
    given = days.inputs(file, 0, 2)
    assert validate(given, stored).violations == ()  # as a later version of that release
    assert standing_plan(given, np.zeros((1, 2))) is None
    for hour, from_period in (0, 2), (0, 3), (2, 0):
        days.run(file, hour, from_period)
        assert days.committed(status)[:4].tolist() == [1, 0, 0, 0]
    assert days.committed(status)[4] == 1


def test_a_budget_outlasts_the_horizon_and_begins_again_with_its_file(tmp_path: Path) -> None:
    days = Days(tmp_path)
    file = network(generators={"coal": COAL}, global_constraints=budget(400))
    for hour in range(0, 12, 3):
        days.run(file, hour)
    assert days.committed("generators/coal/p").sum() == pytest.approx(400)
    with pytest.raises(InputError, match=r"global_constraints\.co2: .* last 4 periods"):
        days.run(file | {"start": time(2)}, 12)
    assert days.run(file | {"start": time(12)}, 12).series["generators/coal/p"].sum() == 400


def test_a_minimum_down_time_outlasts_the_horizon(tmp_path: Path) -> None:
    big = COAL | {"p_min_pu": 0.5, "committable": True, "min_down_time": 10}
    big |= {"up_time_before": 0, "down_time_before": 100}
    days, load = Days(tmp_path), {"load": {"p_set": [100, 100, 10] + [100] * 13}}
    for hour in range(0, 14, 2):
        days.run(network(generators={"big": big}, loads=load), hour)
    assert days.committed("generators/big/status").tolist() == [1] * 2 + [0] * 10 + [1] * 4


def test_new_components_keep_their_own_initial_conditions(tmp_path: Path) -> None:
    days, running = Days(tmp_path), COAL | {"committable": True, "min_down_time": 9}
    days.run(network())
    for _ in range(2):
        plan = days.run(network(storage_units={"lake": LAKE}, generators={"new": running}), 0, 2)
        assert plan.series[LEVEL][2:].tolist() == [850, 800]
        assert plan.series["generators/new/p"][2:].tolist() == [50, 50]


def test_a_store_returns_from_a_long_trip_at_the_level_that_it_had(tmp_path: Path) -> None:
    days, file = Days(tmp_path), network(storage_units={"lake": LAKE})
    days.run(file)
    for hour, from_period in (0, 2), (4, 0), (8, 0):
        days.run(network(), hour, from_period)
    assert days.run(file, 8, 3).series[LEVEL][3] == 750


def test_a_version_that_lacks_a_unit_does_not_change_what_it_did_before_the_roll(
    tmp_path: Path,
) -> None:
    days, file = Days(tmp_path), network(generators={"coal": COAL | {"ramp_limit_up": 0.25}})
    for hour in (0, 4):
        days.run(file, hour)
    days.run(network(), 4)
    assert days.run(file, 4).series["generators/coal/p"].tolist() == [100] * 4


@pytest.mark.parametrize(("hour", "from_period"), [(4, 1), (5, 0)])
def test_a_unit_was_idle_in_a_version_that_lacks_it(
    tmp_path: Path, hour: int, from_period: int
) -> None:
    days, file = Days(tmp_path), network(generators={"coal": COAL})
    days.run(file)
    days.run(network(), 4)
    inputs = days.inputs(file, hour, from_period)
    assert inputs.own_past()["generators/coal/p"].tolist()[-4:] == [100, 100, 100, 0]


def test_a_plan_without_counters_is_still_valid_and_can_be_followed(tmp_path: Path) -> None:
    """Earlier builds made such plans."""
    days = Days(tmp_path)
    coal = COAL | {"marginal_cost": [20, 21, 22, 23], "committable": True}
    units = {"generators": {"coal": coal}, "storage_units": {"lake": LAKE}}
    document = json.loads(
        days.run(file := network(**units, global_constraints=budget(120))).to_json()
    )
    series = document["series"].items()
    document["series"] = {name: row for name, row in series if not name.startswith("history/")}
    days.plan = Plan.from_json("own", 4, json.dumps(document).encode())
    assert validate(days.inputs(file), days.plan).violations == ()
    for from_period in (2, 2, 3):
        plan = days.run(file, 0, from_period)
        assert plan.series["generators/coal/p"].sum() == pytest.approx(120)
        assert plan.series[LEVEL][3] == 700


@pytest.mark.parametrize("kind", ["model file", "network"])
def test_a_budget_that_is_used_up_leaves_later_runs_feasible(kind: str, tmp_path: Path) -> None:
    days = Days(tmp_path)
    if kind == "network":
        coal = COAL | {"marginal_cost": [20, 21, 22, 23], "efficiency": 0.33}
        carriers = {"coal": {"co2_emissions": 1020}}
        file = network(generators={"coal": coal}, carriers=carriers, global_constraints=budget(2e5))
    else:
        file = days.model_file(4, " + ".join(f"11.6 gas_{t}" for t in range(4)) + " <= 1000")
    for from_period in (0, 1, 2, 2, 3):
        days.run(file, 0, from_period)


@pytest.mark.parametrize("kind", ["model file", "network"])
def test_a_proof_allows_for_the_dearest_plant(kind: str, tmp_path: Path) -> None:
    days = Days(tmp_path, limit_mw=300)
    wind = {f"wind{n}": {"bus": "b", "p_nom": 0, "marginal_cost": 0.01} for n in range(5)}
    oil = {"oil": {"bus": "b", "p_nom": 200, "marginal_cost": 1e11}}
    file = network(generators=wind | oil) if kind == "network" else days.model_file(4, "", 1e11)
    engine = OwnEngine(days.inputs(file))
    assert engine.least_exports(-np.ones((1, 4)), 1e6) == pytest.approx(-4 * 300)


def test_token_costs_do_not_set_a_networks_typical_price(tmp_path: Path) -> None:
    wind = {f"wind{n}": {"bus": "b", "p_nom": 20, "marginal_cost": 0.01} for n in range(5)}
    assert Days(tmp_path).inputs(network(generators=wind)).own_solver().typical_price == 80


def test_a_model_that_covers_tomorrow_serves_today(tmp_path: Path) -> None:
    days = Days(tmp_path)
    file = days.model_file(8, "fuel: " + " + ".join(f"gas_{t}" for t in range(8)) + " <= 550")
    days.run(file)
    today = days.run(file, 0, 2)
    assert validate(days.inputs(file), today).cost == pytest.approx(100 * (20 + 21 + 22 + 23))
    days.run(file, 4)
    assert days.committed("gas_{t}").sum() == pytest.approx(550)
    Days(tmp_path, limit_mw=10).inputs(file)
    assert faults(load_study(tmp_path, only=["own"]), "own") == {}


@pytest.mark.parametrize("step", [1, 4])
def test_a_model_serves_more_than_two_horizons(step: int, tmp_path: Path) -> None:
    days = Days(tmp_path)
    file = days.model_file(16, "fuel: " + " + ".join(f"gas_{t}" for t in range(16)) + " <= 1450")
    for hour in range(0, 13, step):
        for from_period in (0, 1):
            days.run(file, hour, from_period)
    assert days.committed("gas_{t}").sum() == pytest.approx(1450)
    with pytest.raises(EngineError, match="no published plan"):
        days.run(file | {"start": time(1)}, 13)


def test_a_model_may_be_extended_by_a_horizon_at_a_time(tmp_path: Path) -> None:
    days = Days(tmp_path)
    for periods in (4, 8, 12, 16):
        fuel = " + ".join(f"gas_{t}" for t in range(periods))
        days.run(days.model_file(periods, f"fuel: {fuel} <= {90 * periods}"), periods - 4)
        assert days.committed("gas_{t}").sum() == pytest.approx(90 * periods)


@pytest.mark.usefixtures("named_engines")
def test_no_proof_is_claimed_that_overlooks_a_solvers_dearest_plant(tmp_path: Path) -> None:
    """With its gas plant the valley can export this much, so a proven excess cannot be positive."""
    study = load_study(example_study(tmp_path, gas={"per_hour": 1e13}))
    inputs = AreaInputs.from_study(study, "valley")
    tasks = Tasks(inputs, OwnEngine(inputs), b"")

    def claims(direction: float) -> Answer:
        task = CertifyTask(direction=[direction] * 16, targets_mw=[20] * 16)
        return tasks.do(Job(task=Task(typical_price=55, certify=task))).answer

    assert claims(-1).excess_mw <= 0 or claims(-1).unproven
    assert not claims(0).unproven


@pytest.mark.parametrize("kind", ["pypsa", "model-file"])
def test_a_plan_does_not_stand_if_it_runs_a_unit_that_the_file_has_lost(
    kind: str, tmp_path: Path
) -> None:
    """The load falls by that unit's output, so the rest of the plan is still in balance."""
    days = Days(tmp_path)
    if kind == "pypsa":
        days.run(network(generators={"coal": COAL | {"p_nom": 30}}))
        revised = network(loads={"load": {"p_set": 70}})
    else:
        days.run(days.model_file(4, "".join(f" s{t}: hydro_{t} = 30\n" for t in range(4))))
        revised = days.model_file(4)
    assert standing_plan(days.inputs(revised), np.zeros((1, 4))) is None
    days.run(revised, from_period=2)
    assert standing_plan(days.inputs(revised, from_period=2), np.zeros((1, 2)))
