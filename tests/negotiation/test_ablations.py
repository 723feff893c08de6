"""The switches of bench/ablations.py must follow the settings as those are renamed."""

import json
import subprocess
from pathlib import Path

from bench.ablations import ABLATIONS, settings_without


def test_every_switch_names_settings_that_exist(negotiator: Path) -> None:
    opening = json.dumps({"Settings": settings_without(ABLATIONS)[0]})
    done = subprocess.run([negotiator], input=opening, capture_output=True, text=True)
    assert "unknown field" not in done.stderr
