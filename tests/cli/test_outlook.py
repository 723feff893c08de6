"""What `validate` and `status` say of own solvers' files, which they do not open."""

import json
import shutil
from pathlib import Path

from tieline.operations.health.outlook import Outlook
from tieline.study import OwnFile, load_study
from tieline.study.documents import write_json

EXAMPLE = Path(__file__).parents[2] / "examples/engines"


def test_an_own_solvers_file_ends_with_its_model_or_its_longest_list(tmp_path: Path) -> None:
    shutil.copytree(EXAMPLE, tmp_path, dirs_exist_ok=True)
    for name in ("grid.json", "areas/valley.json", "areas/town.json"):
        dated = json.loads((tmp_path / name).read_bytes()) | {"start": "2090-01-01T00:00Z"}
        stated = {"stores": ["lake_{t}"], "shedding": {}} if "valley" in name else {}
        write_json(tmp_path / name, dated | stated)
    study = load_study(tmp_path, only=["valley", "town"])
    study.areas["quarry"] = OwnFile({"solver": "program", "mw": 5})
    study.areas["harbour"] = OwnFile(
        {"solver": "a:B", "start": "2090-01-01T00:00Z", "curve": [1, 2], "demand_mw": [1] * 10}
    )
    outlook = Outlook()
    outlook.add_study(study)
    assert outlook.series_ends() == {
        "areas/valley.json": "2090-01-01T08:00:00Z",
        "areas/town.json": "2090-01-01T08:00:00Z",
        "areas/harbour.json": "2090-01-01T10:00:00Z",
    }
    assert outlook.notes()[-1].startswith("areas/quarry.json has no start")
