"""The first few chains. `make chains` plays 200."""

from pathlib import Path

import pytest

from tests.chains.events import play
from tests.cluster.rig import DEADLINE_S


@pytest.mark.parametrize("seed", range(4))
def test_every_run_of_a_chain_is_true_to_its_past(tmp_path: Path, seed: int) -> None:
    assert play(seed, tmp_path, DEADLINE_S)["bounds"] > 0
