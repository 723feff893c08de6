"""Areas whose few large units no price leads to fit together."""

from dataclasses import replace

from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.differential.lumpy import LumpyDraw
from tests.negotiation.test_awkward_studies import excess_cost
from tests.negotiation.test_when_to_stop import cost_and_shed_mw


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
