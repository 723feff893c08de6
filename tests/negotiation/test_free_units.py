"""Areas whose units are free, and whose shedding costs billions."""

import json
import shutil
from dataclasses import replace
from pathlib import Path

import pytest
from tieline.reference.audit import audit
from tieline.reference.prices import wrong_prices
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse
from tests.negotiation.test_awkward_studies import RefusedError


@pytest.fixture
def setting(negotiator):
    return Setting(negotiator, floor=lambda *_: 0.5, floors_only=True, improve_for_s=0)


def test_shedding_at_billions_does_not_double_the_rounds_of_free_units(tmp_path, setting):
    """With shedding at thousands, the same study takes 17 rounds."""
    shutil.copytree(Path(__file__).parent / "free-units", tmp_path, dirs_exist_ok=True)
    for path in tmp_path.glob("areas/*.json"):
        area = json.loads(path.read_text())
        write_json(path, area | {"demand": [0.95 * mw for mw in area["demand"]]})
    if not (run := rehearse(load_study(tmp_path), replace(setting, deadline_s=50))).result:
        raise RefusedError(run.reason)
    assert run.rounds <= 2 * 17
    assert not audit(load_study(tmp_path), run.result, also=wrong_prices).violations
