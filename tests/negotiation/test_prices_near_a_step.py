"""Published prices against the true marginal costs, in areas whose costs rise in large steps."""

import json
from pathlib import Path

import numpy as np
import pytest
from scipy.optimize import linprog
from tieline.common.arrays import Floats
from tieline.study import load_study

from bench.rehearsal import Rehearsal, Setting, rehearse

PERIODS, UNITS, UNIT_MW = 4, 6, 100
# A ring, in which each tie is named after its ends.
LIMITS_MW = {"ab": 60, "bc": 150, "ca": 30}
# Each of an area's two ties may be off by half a MW.
TOLERANCE_MW = 1.01

ByArea = dict[str, Floats]


def unit(cost: float) -> dict[str, object]:
    ramps = {f"ramp_{kind}_limit": UNIT_MW for kind in ("up", "down", "startup", "shutdown")}
    return ramps | {
        "must_run": 0,
        "power_output_minimum": 0,
        "power_output_maximum": UNIT_MW,
        "time_up_minimum": 1,
        "time_down_minimum": 1,
        "power_output_t0": 0,
        "unit_on_t0": 1,
        "time_up_t0": 5,
        "time_down_t0": 0,
        "startup": [{"lag": 1, "cost": 0}],
        "piecewise_production": [{"mw": 0, "cost": 0}, {"mw": UNIT_MW, "cost": cost * UNIT_MW}],
    }


def ring(
    seed: int, folder: Path, negotiator: Path, call_s: float = 0.1
) -> tuple[ByArea, ByArea, Rehearsal]:
    """The units' costs, the demands, and a run on them."""
    random = np.random.default_rng(seed)
    costs = {
        a: (np.sort(random.uniform(5, 60, UNITS)) * random.uniform(0.5, 2)).round() for a in "abc"
    }
    demands = {a: random.uniform(100, 450, PERIODS).round() for a in "abc"}
    ties = {
        name: {"from": name[0], "to": name[1], "limit_mw": mw} for name, mw in LIMITS_MW.items()
    }
    (folder / "areas").mkdir(parents=True)
    (folder / "grid.json").write_text(
        json.dumps({"periods": PERIODS, "areas": [*"abc"], "ties": ties})
    )
    for a in "abc":
        file = {"time_periods": PERIODS, "demand": demands[a].tolist(), "reserves": [0] * PERIODS}
        units = {f"u{n}": unit(cost) for n, cost in enumerate(costs[a])}
        (folder / f"areas/{a}.json").write_text(json.dumps(file | {"thermal_generators": units}))
    setting = Setting(negotiator, floor=lambda *_: call_s, floors_only=True, improve_for_s=0)
    return costs, demands, rehearse(load_study(folder), setting)


def worst_central_error(costs: ByArea, demands: ByArea, run: Rehearsal) -> float:
    """The largest share by which an agreed price misses those of a central linear programme, with
    a little more or less demand."""
    if not (run.prices and run.result and run.result.prices_agreed):
        raise RuntimeError(run.reason)
    imports = np.array([[(a == tie[1]) - (a == tie[0]) for tie in LIMITS_MW] for a in "abc"])
    balances = np.hstack([np.kron(np.eye(3), np.ones(UNITS)), imports])
    objective = np.concatenate([*costs.values(), np.zeros(len(LIMITS_MW))])
    bounds = [(0, UNIT_MW)] * 3 * UNITS + [(-mw, mw) for mw in LIMITS_MW.values()]

    def central(shift_mw: float) -> Floats:
        periods = np.transpose(list(demands.values())) + shift_mw
        optima = [linprog(objective, A_eq=balances, b_eq=mw, bounds=bounds) for mw in periods]
        return np.array([optimum.eqlin.marginals @ np.abs(imports) / 2 for optimum in optima]).T

    prices = np.array([run.prices[tie] for tie in LIMITS_MW])
    nearest = np.clip(prices, central(-TOLERANCE_MW / 2), central(TOLERANCE_MW / 2))
    agreed = [run.result.prices_agreed[tie] for tie in LIMITS_MW]
    return float(np.max(np.abs(prices - nearest) / nearest * agreed))


@pytest.mark.parametrize("call_s", [0.1, 2, 6, 30])
@pytest.mark.parametrize("seed", [0, 8, 12, 22, 24, 25, 29, 44, 66])
def test_no_price_is_left_between_two_steps(
    seed: int, call_s: float, negotiator: Path, tmp_path: Path
) -> None:
    costs, demands, run = ring(seed, tmp_path, negotiator, call_s)
    assert run.result and run.result.end_prices
    outputs = dict(demands)
    for name in LIMITS_MW:
        outputs[name[0]] = outputs[name[0]] + run.result.flows_mw[name]
        outputs[name[1]] = outputs[name[1]] - run.result.flows_mw[name]
    for name, ends in run.result.end_prices.items():
        for a, prices in zip(name, (ends["from"], ends["to"]), strict=True):
            least, most = (
                np.r_[-np.inf, costs[a], np.inf][1 + ((outputs[a] + mw) // UNIT_MW).astype(int)]
                for mw in (-TOLERANCE_MW, TOLERANCE_MW)
            )
            assert prices == pytest.approx(np.clip(np.array(prices), least, most), rel=1e-6)
    assert worst_central_error(costs, demands, run) < 0.03
