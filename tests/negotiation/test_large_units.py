"""Areas whose few large units no price leads to fit together."""

from dataclasses import replace

from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.differential.lumpy import LumpyDraw
from tests.known_issues import expect
from tests.negotiation.test_awkward_studies import excess_cost
from tests.negotiation.test_engines_with_large_units import ENGINES
from tests.negotiation.test_when_to_stop import cost_and_shed_mw, study_of, tie, unit


def test_three_small_quick_areas_shed_no_load_that_they_can_serve(tmp_path, negotiator):
    LumpyDraw(5068).write(tmp_path)
    study = load_study(tmp_path)
    setting = Setting(negotiator, floor=lambda *_: 0.5, floors_only=True)
    assert cost_and_shed_mw(study, rehearse(study, setting))[1] < 0.5


def test_the_first_agreement_with_a_twin_is_nearly_the_cheapest(tmp_path, negotiator):
    """Its engine could meet the first firm targets only by shedding load."""
    LumpyDraw(5002).write(tmp_path)
    study = load_study(tmp_path)
    first = tuple(study.areas)[:1]
    setting = Setting(negotiator, floor=lambda *_: 0.5, floors_only=True, improve_for_s=0)
    assert (
        excess_cost(study, rehearse(study, replace(setting, bids_only=first, twins=first))) < 0.05
    )


def test_a_slow_engine_that_creeps_is_priced_in_time(tmp_path, negotiator):
    LumpyDraw(5138, scarce=True).write(tmp_path)
    setting = Setting(
        negotiator,
        floor=lambda area, _: 40 if area == "b" else 0.25,
        floors_only=True,
        bids_only=("b",),
        improve_for_s=0,
    )
    assert rehearse(load_study(tmp_path), setting).result


@ENGINES
def test_an_engine_beside_a_twin_sheds_little_more_than_it_must(tmp_path, negotiator, engine):
    """A central solve costs 649,239, and sheds 166 MWh."""
    dear = unit(400, 50, 360, on=0, lasts=3, start=2000)
    study = study_of(
        tmp_path,
        tie("ab", 100) | tie("ba", 100, loss_factor=0.02, ramp_mw=50),
        {"cut": {"net_exports": {"a": -1}, "limit_mw": 40}},
        a=([153, 264, 132, 116, 142, 116], unit(200, 50, 180, lasts=3), unit(100, 50, 90, on=0)),
        b=([193, 315, 385, 457, 479, 458], dear, unit(200, 40, 180, start=2000)),
    )
    setting = Setting(negotiator, floor=lambda *_: 1, floors_only=True, improve_for_s=220)
    run = rehearse(study, replace(setting, bids_only=("a", "b"), twins=("b",), engine=engine))
    expect(cost_and_shed_mw(study, run)[0] < 1.05 * 649_239)
