"""A known fault where a revision meets a scenario."""

import pytest

from tests.cluster.rig import Rig, tieline, write_json
from tests.cluster.test_benefit import DAYS, pglib_south, write_study
from tests.known_issues import expect, known_issue


@pytest.mark.long
@known_issue(
    "known issue B3186: A revision that shortens an area's file does not say that a scenario's"
    " series no longer fit. The study that `files` writes then fails `validate` and `load`, until"
    " you mend or delete that scenario."
)
def test_the_files_can_be_loaded_after_going_back_to_a_shorter_file(tmp_path):
    rig = Rig(tmp_path, 1, "--replicas", 1)
    write_study(rig.study, lambda mw: pglib_south(mw) | {"start": DAYS[0]})
    write_json(longer := tmp_path / "longer.json", {"time_periods": 12})
    write_json(cold := tmp_path / "cold.json", {"demand": [220] * 12})

    def validated(folder):
        assert rig("files", "--out", folder).status == 0
        return tieline("validate", folder)

    with rig.running():
        assert rig("revise", longer, "--patch", "--area", "south").status == 0
        assert rig("revise", cold, "--patch", "--area", "south", "--scenario", "cold").status == 0
        assert validated(tmp_path / "before").status == 0
        assert rig("revise", "--back-to", 1, "--area", "south").status == 0
        after = validated(tmp_path / "after")
    expect(after.status == 0, after.stderr)
