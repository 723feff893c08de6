"""A name outlasts a power cut only once its folder has been synced, which the system calls show."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from tieline.operations.party.party import Party
from tieline.operations.programs import program

from tests.privacy import nodes
from tests.upgrade.fixture import Fixture

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")


def unsynced_names(root: Path, name: str, *arguments: str | Path) -> set[Path]:
    """Runs a command, and lists what it has left under `root` that a power cut could take."""
    trace = root / "trace"
    options = ["-f", "-y", "-z", "-o", str(trace), "-e", "trace=/^(mkdir|rename|link|fsync)"]
    # strace can fail if a program exits during a signal, and Go pre-empts its threads by signals.
    options += ["-E", "GODEBUG=asyncpreemptoff=1"]
    subprocess.run(["strace", *options, program(name), *arguments], check=True)
    made, unsynced = 0, set[Path]()
    for line in trace.read_text().splitlines():
        if synced := re.search(r"fsync\(\d+<(.*)>", line):
            unsynced -= {path for path in unsynced if path.parent == Path(synced[1])}
        elif paths := re.findall(rf'"({re.escape(str(root))}/[^"]*)"', line):
            unsynced.add(Path(paths[-1]))
            made += 1
    assert made
    return {path for path in unsynced if path.exists()}


def test_a_new_party_is_on_disk(tmp_path: Path) -> None:
    found = ["party", "found", str(tmp_path / "new/party"), "--replica", "co.example"]
    assert not unsynced_names(tmp_path, "tieline", *found)


def test_a_new_store_is_on_disk_with_the_folders_above_it(tmp_path: Path) -> None:
    party, node = Party.found(tmp_path / "party", None, ["co.example"]), tmp_path / "node"
    party.enrol(node, "coordinator", "coordinator-0", data_dir=str(tmp_path / "new/stores/data"))
    assert not unsynced_names(tmp_path, "tielined", "init", node / "node.json")


@pytest.mark.parametrize("lost", ["files", "folder", "setting"])
def test_a_restored_archive_is_on_disk(tmp_path: Path, lost: str) -> None:
    cluster = Fixture("8262d353", tmp_path).cluster
    replica = cluster.replicas(None)[0]
    shutil.rmtree(replica.data_dir)
    shutil.rmtree(archive := nodes.shared_archive(cluster, None))
    if lost == "files":
        archive.mkdir()
    elif lost == "setting":  # The replica then keeps the files itself.
        settings = json.loads(replica.config.read_bytes())
        del settings["archive"]
        replica.config.write_text(json.dumps(settings))
    backup = tmp_path / "backups/latest/coordinator"
    assert not unsynced_names(tmp_path, "tielined", "restore", replica.config, backup)
