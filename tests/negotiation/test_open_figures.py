"""Known issues in prices, costs and overloads. Each test asks for the right figure, and fails."""

import json
import shutil
from dataclasses import replace
from pathlib import Path

import pytest
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.differential.lumpy import LumpyDraw
from tests.negotiation.test_awkward_studies import RefusedError, excess_cost
from tests.negotiation.test_own_solvers_prices import engines
from tests.negotiation.test_when_to_stop import study_of, tie, unit


def always_fails(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@pytest.fixture
def setting(negotiator):
    return Setting(negotiator, floor=lambda *_: 0.5, floors_only=True, improve_for_s=0)


def published(study, setting):
    if not (run := rehearse(study, setting)).result:
        raise RefusedError(run.reason)
    return run.result


@pytest.mark.usefixtures("named_engines")
@always_fails("known issue KW9: the price of an engine without duals can be 2 to 4% off")
def test_slow_engines_without_duals_state_the_prices_of_their_only_units(tmp_path, setting):
    result = published(engines(tmp_path, 10, 500, 100), replace(setting, floor=lambda *_: 40))
    for end, price in (("from", 10), ("to", 500)):
        assert result.end_prices["t0"][end] == pytest.approx([price] * 3, rel=0.01)


@always_fails("known issue W222: an idle tie with losses joins no zone of one price")
def test_the_prices_of_an_idle_tie_with_losses_show_no_gain_from_trade(tmp_path, setting):
    """Any price from 10 to 80 is marginal for b, but above a's 20 and the losses it would buy."""
    study = study_of(
        tmp_path,
        tie("ab", 400, loss_factor=0.02),
        a=([300] * 4, unit(1000, 20, 100, on=0, start=20_000)),
        b=([500] * 4, unit(500, 10), unit(900, 80)),
    )
    assert max(published(study, setting).end_prices["ab"]["to"]) < 21


@always_fails("known issue KW3: with no time to improve, a twin's firm targets can be very dear")
def test_the_first_agreement_with_a_twin_is_nearly_the_cheapest(tmp_path, setting):
    """Without the twin, the same engine's first agreement is within 0.1% of the optimum."""
    LumpyDraw(5002).write(tmp_path)
    study = load_study(tmp_path)
    first = tuple(study.areas)[:1]
    run = rehearse(study, replace(setting, bids_only=first, twins=first))
    assert excess_cost(study, run) < 0.05


@always_fails("known issue H34: an area without costs takes its scale of money from shedding")
def test_shedding_at_billions_does_not_double_the_rounds_of_free_units(tmp_path, setting):
    """With shedding at thousands, the same study takes 17 rounds."""
    shutil.copytree(Path(__file__).parent / "free-units", tmp_path, dirs_exist_ok=True)
    for path in tmp_path.glob("areas/*.json"):
        area = json.loads(path.read_text())
        write_json(path, area | {"demand": [0.95 * mw for mw in area["demand"]]})
    if not (run := rehearse(load_study(tmp_path), replace(setting, deadline_s=50))).result:
        raise RefusedError(run.reason)
    assert run.rounds <= 2 * 17
