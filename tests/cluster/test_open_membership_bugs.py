"""Known faults after a removal or a restore. Each test says what ought to hold."""

from pathlib import Path

import pytest
from tieline.client import UnavailableError
from tieline.client.replicas import Replicas
from tieline.study import InputError

from tests.area.model.test_stores import inputs, planned
from tests.cluster.rig import BASIN, NORTH, Rig, tieline
from tests.cluster.test_leaving import write_study
from tests.deploy import parties


@pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="known issue H330: `report` needs the coordinator"
)
def test_an_area_that_has_been_expelled_can_report_on_its_versions(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    write_study(rig, NORTH, BASIN)
    keys = rig.folder / "credentials"
    with rig.running():
        rig.commit()
        rig.schedule("--node", f"{BASIN}-gateway-0")
        tieline("party", "expel", keys / "coordination", "--area", BASIN)
        with monkeypatch.context() as patch:
            call = Replicas.call
            patch.setattr(Replicas, "call", lambda to, how, what, *_, **__: call(to, how, what, 3))
            parties.tieline("report", 1, "--dir", keys / "areas" / BASIN)


@pytest.mark.xfail(
    strict=True, raises=InputError, reason="known issue H328: keeping periods needs a plan"
)
def test_an_area_that_has_lost_its_plan_can_enter_a_run_on_the_same_horizon() -> None:
    assert planned(inputs(base=None, first=3, hour=0, storage={}), prices=[10.0] * 3)
