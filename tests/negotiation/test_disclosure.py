"""The inquiries of a proof do not give away the sizes of a tiny area's units."""

from collections import Counter
from dataclasses import replace

from tieline.area.engines.solver_choice import BIDS_ONLY_MILP
from tieline.area.model.build import study_problem
from tieline.study import load_study

from bench.disclosure_of_tiny_areas import record, revealed
from bench.rehearsal import Setting
from tests.differential.lumpy import LumpyDraw
from tests.known_issues import expect, known_issue


def test_the_first_inquiries_show_at_most_a_quarter_of_the_sizes(tmp_path, negotiator):
    """Later inquiries must come near the limits that the cheapest schedule is at."""
    expect_few_sizes(Setting(negotiator), (1, 6, 7), tmp_path, first=10)


@known_issue(
    "known issue U64 (S): Without any consent, the alternatives of an area with up to six units"
    " show the coordinator the prices of most of those units, and the sizes of about half."
)
def test_nor_does_a_whole_run(tmp_path, negotiator):
    expect_few_sizes(Setting(negotiator), (1, 6, 7), tmp_path)


@known_issue(
    "known issue S1350: In a tiny study, the alternatives of an engine or a twin show the sizes of"
    " most of its units to the coordinator."
)
def test_an_engine_shows_no_more(tmp_path, negotiator):
    setting = Setting(negotiator, bids_only=("a", "b"), engine=BIDS_ONLY_MILP)
    expect_few_sizes(setting, (1,), tmp_path)


def expect_few_sizes(setting, seeds, tmp_path, first=None):
    setting, seen = replace(setting, floor=lambda *_: 0.25, floors_only=True), Counter[str]()
    for seed in seeds:
        LumpyDraw(seed).write(folder := tmp_path / str(seed))
        study = load_study(folder)
        for area, calls in record(study, setting, tmp_path).items():
            inquiries = [
                (task, answer)
                for task, answer in calls
                if task.alternative.low_mw != task.alternative.high_mw
            ]
            seen += revealed(study_problem(study, area), inquiries[:first])
    assert seen["units"] >= 4 * len(seeds)
    expect(seen["rough size"] <= seen["units"] / 4, seen)
