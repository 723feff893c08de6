"""A few large units, with an engine and its twin in every area."""

from dataclasses import replace

import pytest

from bench.rehearsal import Setting, rehearse
from tests.negotiation.test_awkward_studies import area, study
from tests.negotiation.test_when_to_stop import cost_and_shed_mw, study_of, tie, unit


@pytest.fixture
def setting(negotiator):
    both = ("a", "b")
    return Setting(negotiator, floor=lambda *_: 1, floors_only=True, bids_only=both, twins=both)


def test_a_run_without_an_agreement_searches_until_its_deadline(tmp_path, setting):
    """The demand of 60 MW is below either unit's minimum, which no relaxation shows."""
    a, b = area([30], unit(100, 20, 90)), area([30], unit(100, 50, 90))
    run = rehearse(study(tmp_path, ["ab"], 100, a=a, b=b), replace(setting, deadline_s=200))
    assert not run.result
    assert "internal error" not in (run.reason or "")
    assert run.seconds > 150


def test_an_hour_with_few_feasible_flows_is_agreed(tmp_path, setting):
    """At a flow of 5 to 25 MW, a's two smaller units and b's second meet the demand."""
    a = area([325], unit(150, 75, 149), unit(200, 55, 180), unit(300, 40, 299))
    b = area([205], unit(100, 30, 90), unit(200, 35, 180), unit(300, 35, 299))
    hour = study(tmp_path, ["ab"], 100, a=a, b=b)
    assert rehearse(hour, replace(setting, deadline_s=120, improve_for_s=0)).result


def test_twins_in_every_area_shed_little_load_that_they_can_serve(tmp_path, setting):
    """By enumeration, the cheapest flows are 60, -80 and -100 MW."""
    lumpy = study_of(
        tmp_path,
        tie("ab", 100),
        a=([200, 360, 410], unit(300, 75, 270), unit(300, 40, 240)),
        b=([60, 45, 45], unit(50, 85, 45), unit(100, 55, 80)),
    )
    assert cost_and_shed_mw(lumpy, rehearse(lumpy, setting))[0] < 1.05 * 81_150


def test_twins_in_every_area_come_near_the_optimum(tmp_path, setting):
    """By enumeration, the cheapest flows are -90, -95 and 40 MW."""
    lumpy = study_of(
        tmp_path,
        tie("ab", 100),
        a=([90, 140, 210], unit(50, 60, 45), unit(200, 90, 180)),
        b=([105, 85, 65], unit(200, 30, 120)),
    )
    assert cost_and_shed_mw(lumpy, rehearse(lumpy, setting))[0] < 1.05 * 109_950
