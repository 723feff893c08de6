"""Tiny studies whose twins once cost a run its proof, or its schedule."""

import pytest
from tieline.area.engines.engine import Bounds
from tieline.area.engines.twin import Twin

from tests.negotiation.test_awkward_studies import area, excess_cost, play, study, unit

DEMAND_MW = [310.1, 523.7, 417.3]


def test_noise_does_not_cost_an_area_without_costs_its_proof(negotiator, tmp_path, monkeypatch):
    true = Twin.bounds
    monkeypatch.setattr(Twin, "bounds", lambda *given: Bounds(*[true(*given).relaxed + 1e-3] * 2))
    supplier = area(DEMAND_MW, unit(2000, 20), twin="relaxation")
    town = study(tmp_path, ["ab"], 700, a=supplier, b=area(DEMAND_MW, twin="relaxation"))
    assert play(town, negotiator, slow="ab", engines="ab").gap_bound is not None


@pytest.mark.parametrize("limit_mw", [100, 1000], ids=["at any flows", "with its neighbour"])
def test_a_twin_that_is_short_is_given_up(limit_mw, negotiator, tmp_path):
    twin = {"thermal_generators": {"g0": unit(100, 30)}}
    areas = {"a": area(DEMAND_MW, unit(600, 20)), "b": area(DEMAND_MW, unit(1000, 30), twin=twin)}
    misled = study(tmp_path, ["ab"], limit_mw, **areas)
    assert excess_cost(misled, play(misled, negotiator, slow="b", engines="b")) < 2e-3


@pytest.mark.parametrize("factor", [0, 1e-3, 1e4])
def test_twins_in_the_wrong_money_cost_none(factor, negotiator, tmp_path_factory):
    def excess(twin_at):
        prices = {"a": 20, "b": 30, "c": 24}
        areas = {a: area(DEMAND_MW, unit(1000, p), twin=twin_at(p)) for a, p in prices.items()}
        day = study(tmp_path_factory.mktemp("day"), ["ab", "bc"], 300, **areas)
        return excess_cost(day, play(day, negotiator, slow="abc", engines="abc"))

    misled = excess(lambda price: {"thermal_generators": {"g0": unit(1000, factor * price)}})
    assert misled < excess(lambda _: None) + 1e-4


def test_a_slow_area_gains_a_twin_while_its_flows_may_stay(negotiator, tmp_path_factory):
    def day(more_mw, **twin):
        a = area([mw + more_mw for mw in DEMAND_MW], unit(2000, 20))
        b = area(DEMAND_MW, unit(1000, 50), **twin)
        return study(tmp_path_factory.mktemp("day"), ["ab"], 100, a=a, b=b)

    before, later = play(day(0), negotiator, slow="b"), day(5, twin="relaxation")
    assert excess_cost(later, play(later, negotiator, slow="b", base=before)) < 1e-3


def test_a_firm_target_that_starts_a_large_unit_is_not_the_last_word(negotiator, tmp_path):
    """The twin runs a twentieth of the unit, and only the engine knows what that costs."""
    resting = {"must_run": 0, "unit_on_t0": 0, "power_output_t0": 0, "time_up_t0": 0}
    large = unit(1000, 10, least_mw=10) | resting | {"time_down_t0": 5}
    large["piecewise_production"] = [{"mw": 10, "cost": 20000}, {"mw": 1000, "cost": 25000}]
    areas = {"a": area([50] * 3, unit(200, 60)), "b": area([0] * 3, large, twin="relaxation")}
    lumpy = study(tmp_path, ["ab"], 2000, **areas)
    assert excess_cost(lumpy, play(lumpy, negotiator, slow="b", improve_for_s=None)) < 1e-2
