"""A tiny study's proof on real processes. A central solve is the judge."""

import pytest
from tieline.reference.audit import audit
from tieline.study import load_study, read_result

from tests.cluster.rig import Rig
from tests.differential.lumpy import LumpyDraw
from tests.differential.trial import central_cost
from tests.waiting import eventually


@pytest.mark.parametrize("workers", [1, 3])
def test_a_proof_outlives_the_leaders_of_the_coordinator_and_of_a_gateway(workers, tmp_path):
    """Its relaxation is 50,000 below its optimum, and the proof takes dozens of rounds."""
    rig = Rig(tmp_path, 1, "--workers", workers, "--solve-floor", 0.1)
    LumpyDraw(400000, scarce=True).write(study := tmp_path / "lumpy")
    rig.study = study

    def alternatives():
        runs = rig("answered", "--area", "a", "--json").json()["runs"]
        return sum(run["alternatives"] for run in runs)

    with rig.running():
        run = rig.start_run(
            "--key", "k", "--improve-for", "300s", "--out", out := rig.new_result(), deadline="600s"
        )
        eventually(lambda: alternatives() >= 5)
        rig.kill(rig.leader(), rig.leader("a"))
        at_failover, report = alternatives(), run.wait().json()
        assert alternatives() > at_failover
    checked, least = audit(load_study(study), read_result(out)), central_cost(load_study(study))
    assert checked.violations == ()
    assert checked.cost is not None
    assert least is not None
    assert checked.cost - least <= report["gap_bound"] + 0.01
    assert report["gap_bound"] < 0.001 * least
