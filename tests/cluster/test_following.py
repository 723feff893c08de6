"""A script gets every version once and in order, whatever happens to the replicas."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from itertools import islice

import pytest
from tieline import Client, UnavailableError
from tieline.operations.programs import program

from tests.cluster.rig import DEADLINE_S, NORTH, Rig

pytestmark = pytest.mark.xdist_group("following")  # They share one cluster.


@pytest.fixture(scope="module")
def rig(tmp_path_factory) -> Iterator[Rig]:
    with Rig(tmp_path_factory.mktemp("following"), 3).running() as rig:
        rig.commit()
        yield rig


@contextmanager
def followed(folder, *options):
    words = [program("tieline"), "schedule", "--follow", "--dir", folder, *options]
    words += ["--timeout", DEADLINE_S]
    with subprocess.Popen([*map(str, words)], stdout=subprocess.PIPE) as command:
        try:
            yield (json.loads(line)["version"] for line in command.stdout or ())
        finally:
            command.kill()


def test_no_version_is_missed_while_each_replica_fails_in_turn(rig, tmp_path):
    latest, own = rig.schedule()["version"], rig.folder / "credentials/areas" / NORTH
    in_python = Client(own).versions(timeout=timedelta(seconds=DEADLINE_S))
    with (
        followed(rig.folder / "credentials/coordination", "--after", latest) as dispatcher,
        followed(own, "--after", latest, "--out", tmp_path) as operator,
    ):
        committed = [rig.commit()]
        assert [next(dispatcher)] == [next(operator)] == committed
        with rig.paused("coordinator-0", f"{NORTH}-gateway-0"):
            committed.append(rig.commit())
            assert next(dispatcher) == next(operator) == committed[-1]
        for replica in (1, 2):
            rig.kill(f"coordinator-{replica}", f"{NORTH}-gateway-{replica}")
            committed.append(rig.commit())
            assert next(dispatcher) == next(operator) == committed[-1]
            rig.up()
    assert [schedule.version for schedule in islice(in_python, 4)] == committed
    for version in committed:
        (plan,) = tmp_path.glob(f"{version}/dispatch/*")
        assert json.loads(plan.read_text())["version"] == version


def test_a_wait_ends_with_the_next_version_or_its_time(rig):
    latest = rig.schedule()["version"]
    assert rig.schedule("--after", 0, "--timeout", "0s") == rig.schedule("--version", 1)
    late = rig("schedule", "--after", latest, "--timeout", "0.2s", "--json").json(4)
    assert "no new version" in late["error"]
    with pytest.raises(UnavailableError):
        next(Client(rig.folder).versions(timeout=timedelta(0)))
    rig("schedule", "--after", latest + 1).assert_bad_input(f"the latest is {latest}")
    rig("schedule", "--after", 0, "--version", 1).assert_bad_input("--version")
