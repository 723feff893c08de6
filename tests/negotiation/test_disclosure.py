"""The inquiries of a proof do not give away the sizes of a tiny area's units."""

from collections import Counter

from tieline.area.model.build import study_problem
from tieline.study import load_study

from bench.disclosure_of_tiny_areas import record, revealed
from bench.rehearsal import Setting
from tests.differential.lumpy import LumpyDraw


def test_the_first_inquiries_show_at_most_a_quarter_of_the_sizes(tmp_path, negotiator):
    """Later ones must come near the limits that the cheapest schedule is at."""
    setting, seen = Setting(negotiator, floor=lambda *_: 0.25, floors_only=True), Counter[str]()
    for seed in 1, 6, 7:
        LumpyDraw(seed).write(folder := tmp_path / str(seed))
        study = load_study(folder)
        for area, calls in record(study, setting, tmp_path).items():
            inquiries = [
                (task, answer)
                for task, answer in calls
                if task.alternative.low_mw != task.alternative.high_mw
            ]
            seen += revealed(study_problem(study, area), inquiries[:10])
    assert seen["units"] >= 12
    assert seen["rough size"] <= seen["units"] / 4, seen
