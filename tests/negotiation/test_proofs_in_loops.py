"""A shortage that ramps and the loop law cause together is proved, even if it is small."""

import json
import shutil
from pathlib import Path

import pytest
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Setting, rehearse

# By period 8, t0 and t4 have ramped to 18 MW each, and the law holds t3 to 19.25 MW beside t4.
MOST_SUPPLY_MW = 2400 + 18 + 18 + 19.25


@pytest.mark.parametrize("lack_mw", [60, 4.75, 3])
def test_a_shortage_behind_ramps_in_a_loop_is_proved(
    lack_mw: float, negotiator: Path, tmp_path: Path
) -> None:
    folder = shutil.copytree(Path(__file__).parent / "short-in-a-loop", tmp_path / "study")
    area = json.loads((folder / "areas/a0.json").read_bytes())
    area["demand"][8] = MOST_SUPPLY_MW + lack_mw
    write_json(folder / "areas/a0.json", area)
    setting = Setting(negotiator, floor=lambda *_: 1, floors_only=True, deadline_s=80)
    assert "no agreement exists" in (rehearse(load_study(folder), setting).reason or "")
