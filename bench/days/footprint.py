"""The memory and the disk that a cluster takes."""

import json
import re
from contextlib import suppress
from pathlib import Path

import psutil
from tieline.operations.cluster import Cluster, processes
from tieline.operations.cluster.layout import Node

from bench.days.actors import is_spared
from bench.spread import ask_monitor


def footprint_mb(cluster: Cluster) -> dict[str, float]:
    """Of the nodes that are never killed: the largest of each role, a worker with its solvers."""
    sizes: dict[str, int] = {}

    def note(name: str, size: int) -> None:
        sizes[name] = max(sizes.get(name, 0), size)

    spared = [node for node in cluster.nodes if is_spared(node)]
    for name, process in processes.find(spared).items():
        node = cluster.node(name)
        with suppress(psutil.Error):
            family = [process, *process.children(recursive=True)]
            note(f"{node.role} memory", sum(member.memory_info().rss for member in family))
        if node.role != "worker":
            note(f"{node.role} disk", _size(node.data_dir / "member"))
            with suppress(OSError):  # it may be paused
                note(f"{node.role} store in use", _store_in_use(node))
            note(f"{node.role} archive", _size(node.data_dir / "archive"))
    return {name: round(size / 1e6, 1) for name, size in sorted(sizes.items())}


def _store_in_use(node: Node) -> int:
    token_file = node.folder / json.loads(node.config.read_bytes())["monitor"]["token_file"]
    metrics = ask_monitor(f"http://{node.monitor}/metrics", token_file)
    return int(float(re.findall(r"\netcd_mvcc_db_total_size_in_use_in_bytes (.*)", metrics)[0]))


def _size(folder: Path) -> int:
    total = 0
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total
