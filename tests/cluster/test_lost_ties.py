"""Restores of the coordinator after both ends of a tie have lost something too."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

import pytest
from tieline.client import Coordinator, Gateway, UnavailableError, following, group_client
from tieline.operations.cluster import Cluster, processes
from tieline.operations.programs import program
from tieline.v1.coordinator_pb2 import Run

from tests.cluster.rig import tieline
from tests.privacy import nodes
from tests.waiting import PATIENCE_S, eventually

ENDS = ["middle", "south"]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Every group has a backup of version 1, and version 2 is the latest."""
    with nodes.founded(tmp_path) as cluster:
        nodes.up(cluster)
        commit(cluster)
        for party in [None, *ENDS]:
            node = cluster.replicas(party)[0]
            nodes.back_up(node, node.folder / "backup")
        commit(cluster)
        yield cluster


def commit(cluster):
    with Coordinator(cluster.endpoint()) as client:
        run = client.follow(client.submit(timedelta(seconds=PATIENCE_S)))
    assert run.outcome == Run.OUTCOME_COMMITTED


def latest(cluster):
    """The schedule, or what callers are told instead."""
    with Coordinator(cluster.endpoint(), patience_s=0.5) as hasty:
        try:
            return hasty.schedule()
        except UnavailableError as error:
            return str(error)


def restore(cluster, party, *options):
    node = cluster.replicas(party)[0]
    nodes.stop(node)
    shutil.rmtree(node.data_dir)
    backup = node.folder / "backup"
    subprocess.run([program("tielined"), "restore", *options, node.config, backup], check=True)
    processes.start(node)


def test_a_version_is_recovered_though_both_ends_of_a_tie_have_lost_their_plans(cluster):
    truth = latest(cluster)
    for area in ENDS:
        restore(cluster, area)

    def caught_up(area):
        with Gateway(cluster.endpoint(area), patience_s=0.5) as hasty, suppress(UnavailableError):
            return hasty.schedule().version == 2

    eventually(lambda: all(map(caught_up, ENDS)))
    restore(cluster, None)
    eventually(lambda: not isinstance(latest(cluster), str))
    assert latest(cluster) == truth


def test_only_a_person_gives_up_a_version_whose_tie_has_two_new_stores(cluster):
    with Coordinator(cluster.endpoint()) as client:
        first = client.schedule(1)
    nodes.stop(cluster.replicas(None)[0])
    for area in ENDS:
        nodes.give_a_new_store(gateway := cluster.replicas(area)[0])
        processes.start(gateway)
    restore(cluster, None)
    eventually(lambda: "--give-up 2" in str(latest(cluster)))
    assert "middle or south" in latest(cluster)

    restore(cluster, None, "--give-up", "2")
    eventually(lambda: not isinstance(latest(cluster), str))
    assert (latest(cluster).version, latest(cluster).flows) == (4, first.flows)
    for party in (None, *ENDS):
        with group_client(party, cluster.endpoint(party)) as group:
            assert next(following.versions(group, 1, PATIENCE_S)).version == 4
    assert tieline("diff", "--json", "--dir", cluster.folder).json()["from"]["version"] == 1
