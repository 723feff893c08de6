"""Operators' own engines on ties with losses, against a central solve."""

from pathlib import Path

import numpy as np
import pytest
from highspy import Highs
from tieline.cli.options import programs
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.adapter.example import patch_file
from tests.adapter.outsiders.study import PROGRAM, write_study

pytestmark = pytest.mark.usefixtures("named_engines")

PERIODS, LIMIT_MW, RAMP_MW = 4, 60, 25
LOSSES = {"ab": 0.02, "bc": 0.1, "ca": 0.04}


def add_area(model, name, exports, seed, *, relaxes):
    """With an odd seed, wind that is paid to run makes some prices negative."""
    random = np.random.default_rng([seed, ord(name)])
    level = random.uniform(20, 40)
    for t in range(PERIODS):
        mw = [
            model.addVariable(ub=30, obj=level * (1 + n / 10), name=f"{name}_u{n}_{t}")
            for n in range(12)
        ]
        on = model.addIntegral(ub=1 if relaxes else 2, obj=20, name=f"{name}_on_{t}")
        model.addConstr(mw[0] <= 30 * on)
        wind_mw = 400 * (seed % 2 and t > 1)
        mw.append(model.addVariable(ub=wind_mw, obj=-level / 2, name=f"{name}_wind_{t}"))
        drawn_mw = model.qsum(row[t] for row in exports)
        model.addConstr(model.qsum(mw) == random.uniform(130, 220) + drawn_mw)


def new_model():
    model = Highs()
    model.silent()
    model.setOptionValue("mip_rel_gap", 0)
    return model


def write_ring(folder, seed, relaxes):
    ties = {
        name: {"from": name[0], "to": name[1], "limit_mw": LIMIT_MW, "loss_factor": loss}
        for name, loss in LOSSES.items()
    }
    ties["ab"]["ramp_mw"] = RAMP_MW
    write_json(folder / "grid.json", {"periods": PERIODS, "areas": list("abc"), "ties": ties})
    for name in "abc":
        own, model = {tie: f"x{tie}_{{t}}" for tie in LOSSES if name in tie}, new_model()
        exports = [
            [model.addVariable(lb=-np.inf, name=text.format(t=t)) for t in range(PERIODS)]
            for text in own.values()
        ]
        add_area(model, name, exports, seed, relaxes=name in relaxes)
        area = {"solver": "model-file", "model_file": f"{name}.lp", "typical_price": 30}
        write_json(folder / f"areas/{name}.json", area | {"exports": own})
        model.writeModel(str(folder / f"areas/{name}.lp"))


def least_cost(seed):
    model, draws = new_model(), {name: list[object]() for name in "abc"}
    for name, loss in LOSSES.items():
        out, back = (model.addVariables(PERIODS) for _ in range(2))
        is_out = model.addBinaries(PERIODS)
        model.addConstrs(out <= LIMIT_MW * is_out)
        model.addConstrs(back <= LIMIT_MW * (1 - is_out))
        for t in range(1, PERIODS if name == "ab" else 0):
            model.addConstr(-RAMP_MW <= out[t] - back[t] - out[t - 1] + back[t - 1] <= RAMP_MW)
        for end, sign in zip(name, (1, -1), strict=True):
            draws[end].append(sign * (out - back) + loss / 2 * (out + back))
    for name, exports in draws.items():
        add_area(model, name, exports, seed, relaxes=True)
    model.run()
    return model.getObjectiveValue()


@pytest.mark.parametrize("relaxes", ["abc", "ac"])
@pytest.mark.parametrize("seed", range(2))
def test_models_supply_their_losses_with_true_bounds_and_prices(
    seed, relaxes, negotiator, tmp_path
):
    write_ring(tmp_path, seed, relaxes)
    setting = Setting(negotiator, floor=lambda *_: 1, floors_only=True, improve_for_s=0)
    run = rehearse(load_study(tmp_path), setting)
    assert run.result, run.reason
    write_ring(tmp_path, seed, "abc")  # Only such a model's prices can be judged.
    verdict, least = audit(load_study(tmp_path), run.result, also=wrong_prices), least_cost(seed)
    assert verdict.violations == ()
    assert run.gap_bound is not None
    assert least - 1 <= verdict.cost <= least + min(run.gap_bound + 0.01, 0.02 * least)


def test_a_program_and_a_class_supply_their_losses(negotiator: Path, tmp_path: Path) -> None:
    write_study(tmp_path, ["program", "class"], 1, units=5, periods=4, tries=30)
    patch_file(tmp_path / "grid.json", {"ties": {f"tie{n}": {"loss_factor": 0.04} for n in (0, 1)}})
    study = load_study(tmp_path).with_programs(programs([f"program-0={PROGRAM}"], "60s"))
    run = rehearse(study, Setting(negotiator, improve_for_s=0))
    assert run.result, run.reason
    assert audit(study, run.result).valid
    assert np.abs(run.result.flows_mw["tie0"]).max() > 1
