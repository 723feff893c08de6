"""Every run starts from what was stated and published, and keeps its limits from there.

PAST_SEEDS=100:600 plays other histories.
"""

import os

import pytest

from tests.past.areas import Cluster, Worker
from tests.past.history import History

FORMATS = pytest.mark.parametrize("form", ["pglib", "pypsa"])


def seeds(count, *others):
    """The others have each found a fault."""
    first, _, end = os.environ.get("PAST_SEEDS", "").partition(":")
    chosen = range(int(first), int(end)) if end else [*range(count), *others]
    return pytest.mark.parametrize("seed", chosen)


@FORMATS
@seeds(20, 226, 236)
def test_a_worker_starts_from_the_models_state(form, seed):
    if form == "pypsa":
        pytest.importorskip("pypsa", reason="`make test` installs it")
    History(Worker(form, has_times=seed % 5 > 0), seed, revises=seed % 3 == 0).play(40)


@FORMATS
@seeds(1)
def test_a_cluster_starts_from_the_models_state(tmp_path, form, seed):
    if form == "pypsa":
        pytest.importorskip("pypsa", reason="`make test` installs it")
    with Cluster(tmp_path, form).running() as area:
        History(area, f"{form}/{seed}", revises=True).play(24)
