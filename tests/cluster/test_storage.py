"""Publishing goes on after a restart beside a dead replica, and after a full store."""

from collections.abc import Iterator

import pytest
from tieline.operations.cluster import Cluster, Node, processes

from tests.cluster.rig import NORTH, Done, Rig, tieline
from tests.privacy import nodes
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("storage")


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with Rig(tmp_path_factory.mktemp("storage"), 1).running() as rig:
        rig.commit()
        yield rig


def await_status(rig: Rig, status: int, words: str) -> None:
    """Both with every key, and with a dispatcher's alone."""
    for folder in (rig.folder, rig.folder / "credentials/coordination"):
        eventually(lambda: says(tieline("status", "--dir", folder), status, words))  # noqa: B023


def says(done: Done, status: int, words: str) -> bool:
    return done.status == status and words in done.stdout


def test_an_orderly_restart_beside_a_dead_replica_only_pauses_publishing(rig: Rig) -> None:
    groups = [Cluster.open(rig.folder).replicas(area) for area in (None, NORTH)]
    rig.kill(*(group[0].name for group in groups))
    await_status(rig, 0, "the coordinator has no replica to spare while coordinator-0 is away")
    for turn in (1, 2):
        for group in groups:
            nodes.stop(group[turn])
            processes.start(group[turn])
        rig.commit()
    rig.up()


def test_a_killed_process_beside_a_dead_replica_only_pauses_publishing(rig: Rig) -> None:
    groups = [Cluster.open(rig.folder).replicas(area) for area in (None, NORTH)]
    rig.kill(*(group[0].name for group in groups))
    rig.commit()
    for turn in (1, 2):
        for group in groups:
            kill_and_start(group[turn])
        rig.commit()
    rig.up()


def kill_and_start(node: Node) -> None:
    process = processes.find([node])[node.name]
    process.kill()
    eventually(lambda: not processes.is_alive(process))  # Until then it holds its ports.
    processes.start(node)


def set_quota(rig: Rig, area: str | None, quota_mib: float) -> None:
    for replica in Cluster.open(rig.folder).replicas(area):
        nodes.stop(replica)
        nodes.configure(replica, store={"quota_mib": quota_mib})
    rig.up()


@pytest.mark.parametrize("area", [None, NORTH], ids=["coordinator", "gateway"])
def test_a_full_store_says_so_and_takes_runs_again_with_a_larger_quota(
    rig: Rig, area: str | None
) -> None:
    kept = rig.schedule()["version"]
    set_quota(rig, area, 0.01)
    await_status(rig, 4, f"the store of {area or 'the coordinator'} is full")
    refused = rig.run()
    assert refused.status == (3 if area else 4)  # A full coordinator does not take the run at all.
    assert "is full" in refused.stdout + refused.stderr
    assert rig.schedule()["version"] == kept

    set_quota(rig, area, 100)
    await_status(rig, 0, "can take a run")
    assert rig.commit() == kept + 1
