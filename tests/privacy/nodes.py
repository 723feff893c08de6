"""A cluster of single replicas, whose files a test may change before the nodes start."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from tieline.common import files
from tieline.operations.cluster import Cluster, Node, Settings, lifecycle, processes
from tieline.operations.cluster.founding import found
from tieline.operations.programs import program

from tests.privacy.markers import AREAS, write_study


@contextmanager
def founded(folder: Path) -> Iterator[Cluster]:
    """No node is running at first, or afterwards."""
    settings = Settings(str(write_study(folder / "study")), replicas=1, improve_for_s=3.0)
    cluster = found(folder / "cluster", settings, AREAS, solvers={})
    try:
        yield cluster
    finally:
        lifecycle.down(cluster)


def shared_archive(cluster: Cluster, area: str | None) -> Path:
    """A folder that a group's replicas can share, where earlier builds' `up` had it."""
    folder = cluster.folder / "archive" / (f"areas/{area}" if area else "coordination")
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    return folder


def configure(node: Node, **fields: object) -> None:
    files.write_json(node.config, json.loads(node.config.read_bytes()) | fields)


def up(cluster: Cluster) -> None:
    lifecycle.up(cluster.folder, cluster.settings)


def stop(node: Node) -> None:
    processes.stop(processes.find([node]).values())


def give_a_new_store(node: Node) -> None:
    stop(node)
    shutil.rmtree(node.data_dir)
    subprocess.run([program("tielined"), "init", node.config], check=True)


def back_up(node: Node, file: Path) -> None:
    _maintain("backup", node, file)


def restore(node: Node, file: Path) -> None:
    """Starts the replica again with nothing but the backup. Its disk is kept as `data.lost`."""
    stop(node)
    node.data_dir.rename(node.data_dir.with_suffix(".lost"))
    _maintain("restore", node, file)
    processes.start(node)


def _maintain(verb: str, node: Node, file: Path) -> None:
    subprocess.run([program("tielined"), verb, node.config, file], check=True)
