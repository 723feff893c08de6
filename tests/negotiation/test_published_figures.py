"""Prices and overloads whose right values follow from two or three linear units."""

import json

import pytest
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.negotiation.test_when_to_stop import study_of, tie, unit


def test_a_shadow_price_counts_the_later_hours_that_a_ramp_holds_back(tmp_path, negotiator):
    """One more MW in the first hour is one more in each of the five others, where it saves 80."""
    study = study_of(
        tmp_path,
        tie("ab", 300, ramp_mw=20),
        {"cut": {"ties": {"ab": 1}, "limit_mw": [10] + [250] * 5}},
        a=([100] * 6, unit(600, 20)),
        b=([400] * 6, unit(600, 20, cost_factor=[1] + [5] * 5)),
    )
    result = rehearse(study, Setting(negotiator)).result
    assert result
    assert result.shadow_prices
    assert list(result.shadow_prices["cut"]) == pytest.approx([400, 0, 0, 0, 0, 0], abs=0.1)


@pytest.mark.parametrize(("price", "loss"), [(20, 0.02), (13, 0.2), (20, 0.2), (35, 0.2)])
def test_idle_ties_with_losses_show_no_gain_from_trade(price, loss, tmp_path, negotiator):
    """Any price from 10 to 80 is marginal for b and c, but beyond a's and the losses they trade."""
    at_a_step = [500] * 2, unit(500, 10), unit(900, 80)
    study = study_of(
        tmp_path,
        tie("ab", 400, loss_factor=loss) | tie("cb", 400, loss_factor=loss),
        a=([300] * 2, unit(1000, price, 100, on=0, start=10_000)),
        b=at_a_step,
        c=at_a_step,
    )
    setting = Setting(negotiator, floor=lambda *_: 0.1, floors_only=True, improve_for_s=0)
    result = rehearse(study, setting).result
    assert result
    assert result.end_prices
    assert not audit(study, result, also=wrong_prices).violations
    for name, ends in result.end_prices.items():
        assert result.flows_mw[name] == pytest.approx([0, 0], abs=0.25)
        assert ends["from"] == pytest.approx(ends["to"], rel=0.002)


@pytest.mark.parametrize("ends", ["ab", "ba"])
def test_an_importer_at_a_step_pays_the_exporters_price_and_the_losses(ends, tmp_path, negotiator):
    study = study_of(
        tmp_path,
        tie(ends, 400, loss_factor=0.02),
        a=([300] * 4, unit(1000, 20, 100, on=0, start=20_000)),
        b=([600, 560, 800, 1000], unit(500, 10), unit(900, 80)),
    )
    result = rehearse(study, Setting(negotiator, improve_for_s=0)).result
    assert result
    assert result.end_prices
    for prices in result.end_prices[ends].values():  # They are for a MW at the tie's middle.
        assert prices[:3] == pytest.approx([20 * 1.01] * 3, abs=0.01)


def test_an_overload_that_a_new_rating_has_removed_is_not_published_again(tmp_path, negotiator):
    a, b = ([250] * 23 + [310], unit(3000, 50)), ([2000] * 24, unit(3000, 90))
    study_of(tmp_path, tie("ab", 1000), a=a, b=b)
    path, run, overloads_mw = tmp_path / "areas/a.json", None, []
    for limit_mw in 300, 500:
        network = {
            "load_share": {"n": 0, "s": 1},
            "lines": {"l": {"from": "n", "to": "s", "reactance": 0.1, "limit_mw": limit_mw}},
            "generator_bus": {"g0": "n"},
            "tie_bus": {"ab": "n"},
            "overload_price": 50,
        }
        write_json(path, json.loads(path.read_text()) | {"network": network})
        run = rehearse(load_study(tmp_path), Setting(negotiator, base=run))
        assert run.result
        overloads_mw.append(sum(json.loads(run.result.plan_json["a"]).get("overload_mw") or []))
    assert overloads_mw == pytest.approx([10, 0], abs=0.01)
