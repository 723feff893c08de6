"""Two equal circuits of 50 MW bring cheap power to `b`. If one trips, the other carries it all."""

import pytest
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.cluster.rig import write_json
from tests.page.pair import PERIODS, TIE, area


@pytest.mark.parametrize(("contingencies", "each_mw"), [([], 50), (["one"], 25)])
def test_a_schedule_survives_the_loss_of_a_tie(negotiator, tmp_path, contingencies, each_mw):
    ties = dict.fromkeys(["one", "two"], TIE | {"kind": "ac", "reactance": 0.1})
    write_json(tmp_path / "grid.json", {"periods": PERIODS, "areas": ["a", "b"], "ties": ties})
    network = {
        "load_share": {"x": 1},
        "lines": {},
        "generator_bus": {"g": "x"},
        "tie_bus": dict.fromkeys(ties, "x"),
        "contingencies": contingencies,
    }
    for name, per_mwh in ("a", 20), ("b", 90):
        file = area(g=per_mwh) | {"network": network, "share_market_flows": True}
        file["share_equivalent"] = True
        write_json(tmp_path / f"areas/{name}.json", file)
    run = rehearse(load_study(tmp_path), Setting(negotiator))
    assert run.result, run.reason
    for tie in ties:
        assert run.result.flows_mw[tie] == pytest.approx([each_mw] * PERIODS, abs=0.5)
