"""Areas whose few large units no price leads to fit together."""

from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.differential.lumpy import LumpyDraw
from tests.negotiation.test_when_to_stop import cost_and_shed_mw


def test_three_small_quick_areas_shed_no_load_that_they_can_serve(tmp_path, negotiator):
    LumpyDraw(5068).write(tmp_path)
    study = load_study(tmp_path)
    setting = Setting(negotiator, floor=lambda *_: 0.5, floors_only=True)
    assert cost_and_shed_mw(study, rehearse(study, setting))[1] < 0.5
