"""With open ties too, a lake's poorest turbine runs before load is shed, and replaces no gas."""

import json
from dataclasses import replace

import numpy as np
import pytest
from tieline.reference.audit import audit
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.adapter.test_poor_outlets import model_file, network
from tests.cluster.rig import write_json
from tests.negotiation.test_final_levels import area

SCARCE = 5


def switched(folder, poor, gas_mw, kind="Binary"):
    """The poor turbine gives nothing unless it is switched on, and then at least a half."""
    rows = [
        f"on{t}: poor_{t} - 100 on_{t} <= 0\nleast{t}: poor_{t} - 50 on_{t} >= 0"
        for t in range(1, 9)
    ]
    whole = "\n".join([kind, *(f"on_{t}" for t in range(1, 9))])
    return model_file(folder, poor, gas_mw, more_rows=rows, more_sections=whole)


def counted(folder, poor, gas_mw):
    return switched(folder, poor, gas_mw, "General")


@pytest.fixture
def replan(negotiator, tmp_path):
    def one(a, b, base=None):
        ties = {"t": {"from": "a", "to": "b", "limit_mw": 200}}
        write_json(tmp_path / "s/grid.json", {"periods": 8, "areas": ["a", "b"], "ties": ties})
        write_json(tmp_path / "s/areas/a.json", a)
        write_json(tmp_path / "s/areas/b.json", b)
        first = 4 if base else 0
        setting = Setting(negotiator, base=base, from_period=first, improve_for_s=0)
        setting = replace(setting, floor=lambda *_: 0.1, floors_only=True)
        done = rehearse(study := load_study(tmp_path / "s"), setting)
        assert done.result, done.reason
        checked = audit(study, done.result, first, base and base.result)
        assert checked.violations == ()
        return done, checked

    def both(write, gas_mw, b):
        """In one period the gas is short. The neighbour has 30 MW to spare, at 100."""
        before = area(100, g=(130, 100))
        base = one(write(tmp_path, 0.2, 500), before)[0]
        gas = np.where(np.arange(8) == SCARCE, gas_mw, 500)
        done, checked = one(write(tmp_path, 0.2, gas), before | b, base)
        series = json.loads(done.result.plan_json["a"])["series"]
        return done, checked, 3000 - series.get("stores/lake/e", series.get("lake_{t}"))[-1]

    return both


@pytest.mark.parametrize(
    ("write", "gas_mw", "shed_mwh"),
    [(write, 200 - 92 - 20 - 30, 0) for write in (network, model_file, switched)]
    + [(write, 40, 18) for write in (network, model_file, switched, counted)],
)
def test_the_area_sheds_only_what_both_turbines_and_its_neighbour_cannot_give(
    replan, write, gas_mw, shed_mwh
):
    done, checked, missed_mwh = replan(write, gas_mw, {})
    assert checked.shed_mwh == pytest.approx(shed_mwh, abs=0.6)
    assert missed_mwh == pytest.approx(200, abs=3)
    # In the other periods its gas, at 80, also serves the neighbour.
    least = 3 * 300 * 80 + gas_mw * 80 + 130 * 100 + shed_mwh * 1000
    assert checked.cost == pytest.approx(least, rel=0.005)
    assert 0 <= done.gap_bound < 0.01 * checked.cost
    price = done.result.end_prices["t"]["from"][SCARCE]
    # An integer-only engine cannot be told to keep its poor turbine on while it finds a price.
    assert price == pytest.approx(1000, rel=0.02) or (write is counted and price is None)


@pytest.mark.parametrize("price", [3000, 1000, 500])
@pytest.mark.parametrize("write", [network, model_file])
def test_it_also_runs_before_the_neighbour_sheds_load(replan, write, price):
    demand = np.where(np.arange(8) == SCARCE, 130 + 92 + 20, 100).tolist()
    _, checked, _ = replan(write, 200, {"demand": demand, "shedding_price": price})
    assert checked.shed_mwh == pytest.approx(0, abs=0.6)
