"""An engine with a twin, on real processes."""

from pathlib import Path

from tests.cluster.rig import NORTH, Rig


def test_a_twin_proves_the_gap_of_an_engine_that_cannot(tmp_path: Path) -> None:
    options = "--replicas", 1, "--bids-only", NORTH, "--twin", NORTH, "--improve-for", "0s"
    with Rig(tmp_path, 1, *options).running() as rig:
        for run in ((), ("--from-period", 3), ("--what-if",)):
            report = rig.run(*run, "--out", out := rig.new_result()).json()
            assert report["gap_bound"] is not None
            assert report["solves"].pop(NORTH) < min(report["solves"].values())
            rig.assert_valid(out)
