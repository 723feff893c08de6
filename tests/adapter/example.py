"""The worked examples' studies."""

import json
import shutil
from pathlib import Path
from typing import Any

from tieline.area.engines.own.conformance import examine
from tieline.area.model.inputs import AreaInputs
from tieline.study import Study
from tieline.study.documents import merge_patch

EXAMPLE = Path(__file__).parents[2] / "examples" / "valley"
ENGINES = EXAMPLE.with_name("engines")


def example_study(folder: Path, **changes: Any) -> Path:
    """A copy, with changes to the valley's file."""
    shutil.copytree(EXAMPLE, folder, dirs_exist_ok=True)
    patch_file(folder / "areas" / "valley.json", changes)
    return folder


def engines_study(folder: Path, area: str = "harbour", **changes: Any) -> Path:
    """A copy of the study with three ways to connect, with changes to one area's file."""
    shutil.copytree(ENGINES, folder, dirs_exist_ok=True)
    patch_file(folder / "areas" / f"{area}.json", changes)
    return folder


def faults(study: Study, area: str) -> dict[str, str]:
    """What `conform` finds, by check."""
    findings = examine(AreaInputs.from_study(study, area)).findings()
    return {finding.check: finding.fault for finding in findings if finding.passed is False}


def patch_file(path: Path, patch: dict[str, Any]) -> None:
    path.write_text(json.dumps(merge_patch(json.loads(path.read_bytes()), patch)))
