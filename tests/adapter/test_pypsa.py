"""The adapter against PyPSA itself, on a network that has one of everything."""

import json
import re
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from tieline.adapter.pypsa import write_area
from tieline.area.engines.own.conformance import Conformance
from tieline.area.engines.own.model import OwnModel
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.solvers.relaxation import prices_only
from tieline.study import InputError, load_study, parse_area

from tests.adapter.example import EXAMPLE, example_study, patch_file
from tests.cluster.rig import write_json

pypsa = pytest.importorskip("pypsa", reason="`make test` installs it")
pytestmark = pytest.mark.xdist_group("pypsa")

HOURS, LIMIT_MW = 0.5, 60
PRICES = np.array([20.0, 5, 90, 140, 30, 70])  # the neighbour's, a MWh
FAR_BUS = {"x": 5.3, "y": 52.1, "v_nom": 110}  # its coordinates are not a reactance


def network() -> Any:
    n = pypsa.Network()
    snapshots = pd.date_range("2030-01-01", periods=6, freq="30min")
    n.set_snapshots(snapshots, default_snapshot_weightings=HOURS)
    n.add("Bus", ["a", "b", "c"], v_nom=220)
    n.add("Bus", "d", **FAR_BUS)
    n.add("Line", ["ab", "bc"], bus0=["a", "b"], bus1=["b", "c"], x=[9, 14], s_nom=[90, 200])
    n.add("Transformer", ["ad", "cd"], bus0=["a", "c"], bus1="d", x=[0.1, 0.2], s_nom=[150, 120])
    n.add("Link", "ac", bus0="a", bus1="c", p_nom=30, efficiency=0.9, marginal_cost=1)
    n.add("Load", "town", bus="c", p_set=[120, 100, 210, 260, 150, 190])
    n.add("Generator", "wind", bus="d", p_nom=100, p_max_pu=[1, 0.9, 0.3, 0.1, 0.5, 0.2])
    n.add(
        "Generator", "coal", bus="a", p_nom=200, p_min_pu=0.3, p_init=90, marginal_cost=35,
        committable=True, stand_by_cost=400, shut_down_cost=50, min_up_time=4, up_time_before=2,
        ramp_limit_up=0.25, ramp_limit_down=0.25, ramp_limit_shut_down=0.4,
    )  # fmt: skip
    n.add(
        "Generator", "gas", bus="b", p_nom=120, p_min_pu=0.4, marginal_cost=60, committable=True,
        start_up_cost=300, min_up_time=2, min_down_time=3, up_time_before=0, down_time_before=1,
        ramp_limit_start_up=0.6,
    )  # fmt: skip
    n.add(
        "StorageUnit", "dam", bus="b", p_nom=40, max_hours=2, state_of_charge_initial=50, inflow=5,
        efficiency_store=0.9, efficiency_dispatch=0.8, standing_loss=0.02, marginal_cost=2,
        state_of_charge_set=[np.nan] * 5 + [30], spill_cost=1, marginal_cost_storage=0.1,
    )  # fmt: skip
    n.add("Store", "tank", bus="c", e_nom=20, e_initial=10, standing_loss=0.05, e_min_pu=0.1)
    n.add("Carrier", ["coal", "gas"], co2_emissions=[0.34, 0.2])
    n.generators.loc[["coal", "gas"], ["carrier", "efficiency"]] = [["coal", 0.4], ["gas", 0.5]]
    n.stores["carrier"] = "gas"
    n.add("GlobalConstraint", "co2", sense="<=", constant=270)
    limit = {"type": "operational_limit", "carrier_attribute": "gas"}
    n.add("GlobalConstraint", "pipeline", sense="<=", constant=200, **limit)
    return n


def study(folder: Path, n: Any) -> Path:
    tie = {"from": "here", "to": "there", "limit_mw": LIMIT_MW}
    grid = {"periods": 6, "period_minutes": 60 * HOURS, "areas": ["here", "there"]}
    write_json(folder / "grid.json", grid | {"ties": {"tie": tie}})
    shedding = n.generators.index.intersection(["shedding"])
    write_area(n, folder / "areas" / "here.json", {"tie": "d"}, shedding=shedding)
    return folder


def inputs_of(folder: Path) -> AreaInputs:
    return AreaInputs.from_study(load_study(folder, only=["here"]), "here")


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return study(tmp_path_factory.mktemp("pypsa"), network())


@pytest.fixture(scope="module")
def plan(folder: Path) -> Plan:
    model = OwnModel(inputs_of(folder))
    terms = prices_only(-HOURS * PRICES[None], 0)
    return model.plan(model.solve(terms, model.nothing_fixed(), integral=True))


def test_the_plan_is_pypsas_own_optimum(folder: Path, plan: Plan) -> None:
    n = network()
    n.add("Generator", "tie", bus="d", p_nom=LIMIT_MW, p_min_pu=-1, marginal_cost=PRICES)
    n.optimize(log_to_console=False, include_objective_constant=False, threads=1)
    verdict = validate(inputs_of(folder), plan)
    assert verdict.violations == ()
    income = HOURS * PRICES @ plan.flows_mw["tie"]
    assert verdict.cost == pytest.approx(n.objective + income, rel=2e-4)


def test_it_conforms(folder: Path) -> None:
    assert [f.fault for f in Conformance(inputs_of(folder)).findings() if not f.passed] == []


@pytest.mark.parametrize(
    ("series", "period", "change", "words"),
    [
        ("generators/wind/p", 3, 1, "wind/p is over its maximum"),
        ("generators/wind/p", 3, -1, "buses/d is out of balance"),
        ("generators/gas/status", 0, 1, "gas/p is under its minimum"),
        ("generators/gas/status", 0, 1, "gas cuts its minimum up or down time short by 2"),
        ("generators/coal/status", 1, -1, "coal cuts its minimum up or down time short"),
        ("generators/coal/status", 1, -0.5, "is neither 0 nor 1"),
        ("generators/coal/p", 0, 110, "coal exceeds its ramp up"),
        ("generators/coal/p", 0, -110, "coal exceeds its ramp down"),
        ("storage_units/dam/state_of_charge", 2, 1, "does not follow from the period before"),
        ("storage_units/dam/state_of_charge", 5, 1, "misses its set point"),
        ("storage_units/dam/state_of_charge", 1, 80, "state_of_charge is over its maximum"),
        ("storage_units/dam/p_store", 1, 41, "p_store is over its maximum"),
        ("storage_units/dam/spill", 1, 6, "spills what does not flow in"),
        ("stores/tank/p", 1, 1, "tank/e does not follow"),
        ("stores/tank/e", 5, -1, "tank/e is under its minimum"),
        ("lines/ab/s", 2, 1, "Kirchhoff's voltage law"),
        ("transformers/cd/s", 2, 241, "cd/s is over its maximum"),
        ("generators/coal/p", 4, 1, "global_constraints/co2 is broken by 0.42"),
        ("links/ac/p", 2, -31, "ac/p is under its minimum"),
    ],
)
def test_the_rules_catch_a_plan_that_was_tampered_with(
    folder: Path, plan: Plan, series: str, period: int, change: float, words: str
) -> None:
    values = plan.series[series] + change * (np.arange(6) == period)
    verdict = validate(inputs_of(folder), replace(plan, series={**plan.series, series: values}))
    assert any(words in str(violation) for violation in verdict.violations)


def test_a_closed_tie_needs_no_bus(folder: Path) -> None:
    """That is how an intraday run has a tie that was removed."""
    loaded = load_study(folder, only=["here"])
    brief = loaded.brief("here")
    gone = brief.ties.add(name="gone", limit_mw=[0] * 6, reverse_limit_mw=[0] * 6)
    parse_area("here", brief, loaded.area_json["here"])
    gone.limit_mw[5] = 1
    with pytest.raises(InputError, match=r"tie_bus\.gone"):
        parse_area("here", brief, loaded.area_json["here"])


@pytest.mark.parametrize("minutes", [[0, 15, 30, 45, 60, 75], [0, 30, 60, 150, 180, 210]])
def test_snapshots_must_be_one_period_apart(minutes: list[int], tmp_path: Path) -> None:
    n = pypsa.Network()
    times = pd.Timestamp("2030-01-01") + pd.to_timedelta(minutes, "min")
    n.set_snapshots(times, default_snapshot_weightings=HOURS)
    n.add("Bus", "d")
    with pytest.raises(InputError, match=r"here\.json: snapshots: .* follows"):
        study(tmp_path, n)


@pytest.mark.parametrize("bus", ["b", "d"])
def test_flows_that_pypsa_divides_by_resistance_are_refused(bus: str, tmp_path: Path) -> None:
    n = network()
    n.buses.loc[bus, "carrier"] = "electricity"
    with pytest.raises(InputError, match="carrier is not AC"):
        study(tmp_path, n)


def test_what_cannot_be_checked_is_refused(tmp_path: Path) -> None:
    n = network()
    n.links["committable"] = True
    with pytest.raises(InputError, match=r"links\.ac\.committable: is not supported"):
        study(tmp_path, n)
    n.set_investment_periods([2030])
    with pytest.raises(InputError, match="investment_periods"):
        study(tmp_path, n)
    assert not (tmp_path / "areas").exists()


@pytest.mark.parametrize(
    ("patch", "message"),
    [
        ({"snapshot_hours": 1}, "snapshot_hours: is 1, but a period has 0.5 hours"),
        ({"tie_bus": {"tie": "z"}}, "tie_bus.tie: must name one of the buses"),
        ({"lines": {"ab": {"bus1": "z"}}}, "lines.ab.bus1: 'z' is not one of the buses"),
        ({"loads": {"town": {"p_set": [1, 2]}}}, "loads.town.p_set: a series must have 6 periods"),
        ({"loads": {"town": {"p_set": [None] * 6}}}, "loads.town.p_set: must be a number"),
        ({"loads": {"town": {"p_set": "1"}}}, r"loads.town.p_set\[0\]: must be a number"),
    ],
)
def test_a_bad_file_names_its_field(
    folder: Path, tmp_path: Path, patch: dict[str, Any], message: str
) -> None:
    for name in ("grid.json", "areas/here.json"):
        write_json(tmp_path / name, json.loads((folder / name).read_bytes()))
    patch_file(tmp_path / "areas" / "here.json", patch)
    with pytest.raises(InputError, match=message):
        inputs_of(tmp_path)


def test_the_guides_network_is_an_area(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    guide = (EXAMPLE.parents[1] / "docs" / "pypsa.md").read_text()
    code, patch = re.findall(r"```\w+\n(.*?)```", guide, flags=re.DOTALL)
    folder = example_study(tmp_path / "study")
    write_json(folder / "scenarios" / "dear" / "areas" / "valley.json", json.loads(patch))
    monkeypatch.chdir(tmp_path)
    exec(code, {})
    assert load_study(folder, "dear").own_solvers == {"valley": "pypsa"}
