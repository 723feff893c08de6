import json
from dataclasses import replace
from pathlib import Path

import pytest
from tieline.reference.audit import Audit, audit
from tieline.study import AreaFile, InputError, Result, Study, load_study

from tests.catalogue import TINY

WITNESS = TINY["pair"].study.witness()


@pytest.fixture
def study(tmp_path: Path) -> Study:
    TINY["pair"].study.write(tmp_path)
    return load_study(tmp_path)


def importing(mw: float) -> Result:
    """In period 1 the south imports what the north never sends."""
    south = json.loads(WITNESS.plan_json["south"])
    south["flows"]["north-south"][1] += mw
    south["thermal"]["unit-1"]["mw"][1] -= mw
    return replace(WITNESS, plan_json={**WITNESS.plan_json, "south": json.dumps(south).encode()})


def rules(found: Audit) -> set[str]:
    return {violation.rule for violation in found.violations}


def test_a_mismatch_within_the_tolerance_is_phantom_energy(study: Study) -> None:
    found = audit(study, importing(0.5))
    assert (found.valid, found.mismatch_mw, found.phantom_mwh) == (True, 0.5, 0.5)
    assert found.cost == pytest.approx(200 * 10 + 319.5 * 30)
    assert rules(audit(study, importing(0.51))) == {"agreement"}


def test_the_schedule_is_checked_too(study: Study) -> None:
    def scheduled(flows: dict[str, list[float]]) -> set[str]:
        return rules(audit(study, replace(WITNESS, flows_mw={**WITNESS.flows_mw, **flows})))

    assert scheduled({"north-south": [0, 61, 0, 0]}) == {"agreement", "tie_limit"}
    assert scheduled({"north-south": [0]}) == {"format"}
    assert scheduled({"other": [0, 0, 0, 0]}) == {"unknown"}
    assert rules(audit(study, replace(WITNESS, flows_mw={}))) == {"missing"}


def test_a_missing_or_broken_plan_leaves_the_cost_unknown(study: Study) -> None:
    found = audit(study, replace(WITNESS, plan_json={"north": b"{", "east": b"{}"}))
    assert (rules(found), found.cost) == ({"format", "missing", "unknown"}, None)


def test_an_intraday_result_keeps_the_past(study: Study) -> None:
    moved = replace(WITNESS, flows_mw={"north-south": [0, 0.1, 0, 0]})
    for result in (moved, importing(0.1)):
        assert audit(study, result, 1, WITNESS).valid
        assert rules(audit(study, result, 2, WITNESS)) == {"past"}


def test_an_absent_area_keeps_the_past_and_is_judged_from_what_it_followed(study: Study) -> None:
    def south_with(followed=None, **changes: float) -> Result:
        south = json.loads(WITNESS.plan_json["south"])
        for series, mw in changes.items():
            south["thermal"]["unit-1"][series][1] += mw
        south |= {"followed": {"thermal": {"unit-1": followed}}} if followed else {}
        plans = {**WITNESS.plan_json, "south": json.dumps(south).encode()}
        return replace(WITNESS, plan_json=plans, absent=("south",))

    file = study.areas["south"]
    assert isinstance(file, AreaFile)
    units = dict(file.thermal_generators)
    units["unit-1"] = units["unit-1"].model_copy(update={"time_down_minimum": 2})
    voter = file.model_copy(update={"standing_vote": True, "thermal_generators": units})
    voting = replace(study, areas={**study.areas, "south": voter})
    sound = south_with({"reserve_mw": [0, 1]})
    found = audit(voting, sound, 2, WITNESS)
    assert (found.violations, found.cost) == ((), audit(study, WITNESS, 2, WITNESS).cost)
    assert rules(audit(voting, south_with(reserve_mw=1), 2, WITNESS)) == {"past"}
    assert "min_down" in rules(audit(voting, south_with({"on": [1, 0]}), 2, WITNESS))
    assert rules(audit(study, replace(sound, absent=()), 2, WITNESS)) == {"past"}
    assert rules(audit(voting, sound, 1, WITNESS)) == {"format"}
    assert rules(audit(voting, south_with({"speed": [1]}), 2, WITNESS)) == {"format"}
    # A later version may not forget what was followed.
    assert audit(voting, replace(sound, absent=()), 3, sound).valid
    assert rules(audit(voting, WITNESS, 3, sound)) == {"past"}


def test_a_base_may_lack_an_area_only_if_no_past_is_kept(study: Study) -> None:
    before_the_south = replace(WITNESS, plan_json={"north": WITNESS.plan_json["north"]})
    assert audit(study, WITNESS, 0, before_the_south).valid
    with pytest.raises(InputError, match=r"dispatch/south\.json: is missing from the base"):
        audit(study, WITNESS, 1, before_the_south)


@pytest.mark.parametrize("periods", [1, 3, 5])
def test_a_base_with_another_number_of_periods_is_bad_input(study: Study, periods: int) -> None:
    base = replace(WITNESS, flows_mw={"north-south": [0.0] * periods})
    with pytest.raises(InputError, match=r"schedule\.json: flows\.north-south: .* base version"):
        audit(study, WITNESS, 2, base)
