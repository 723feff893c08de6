"""The worked example's study."""

import json
import shutil
from pathlib import Path
from typing import Any

from tieline.study.documents import merge_patch

EXAMPLE = Path(__file__).parents[2] / "examples" / "valley"


def example_study(folder: Path, **changes: Any) -> Path:
    """A copy, with changes to the valley's file."""
    shutil.copytree(EXAMPLE, folder, dirs_exist_ok=True)
    patch_file(folder / "areas" / "valley.json", changes)
    return folder


def patch_file(path: Path, patch: dict[str, Any]) -> None:
    path.write_text(json.dumps(merge_patch(json.loads(path.read_bytes()), patch)))
