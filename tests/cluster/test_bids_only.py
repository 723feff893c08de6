"""Integer-only areas, on real processes."""

from pathlib import Path

from tests.cluster.rig import NORTH, Rig


def test_an_area_that_only_takes_bids_is_in_every_kind_of_run(tmp_path: Path) -> None:
    with Rig(tmp_path, 1, "--replicas", 1, "--bids-only", NORTH).running() as rig:
        for options, outcome in (
            ((), "committed"),
            (("--from-period", 3), "committed"),
            (("--what-if",), "evaluated"),
        ):
            report = rig.run(*options, "--out", out := rig.new_result()).json()
            assert (report["outcome"], report["gap_bound"]) == (outcome, None)
            assert f"the engine of {NORTH} proves no bound" in report["gap_note"]
            rig.assert_valid(out)
