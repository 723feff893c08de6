"""What a backup holds, what a restore gives back, and what an expelled area is shown as."""

import gzip
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from tieline.client import Gateway, UnavailableError
from tieline.operations.cluster import Cluster, Node, processes
from tieline.operations.programs import program

from tests.cluster.rig import BASIN, NORTH, Rig, tieline
from tests.privacy import nodes
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("backups")


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with Rig(tmp_path_factory.mktemp("backups"), 1, "--replicas", 1).running() as rig:
        yield rig


def warnings_of(rig: Rig) -> list[str]:
    return [text for text in rig("status", "--json").json()["warnings"] if "round trip" not in text]


def test_a_backup_has_the_archived_versions_and_a_restore_keeps_the_documents(rig: Rig) -> None:
    cluster = Cluster.open(rig.folder)
    replica, archive = cluster.replicas(None)[0], nodes.shared_archive(cluster, None)
    versions = [rig.commit(), rig.commit(), rig.commit()]
    schedules = [rig.schedule("--version", version) for version in versions]
    nodes.stop(replica)
    nodes.configure(replica, archive={"dir": str(archive), "keep": 1})
    rig.up()
    eventually(lambda: list(archive.glob("version/*.gz"))[1:])
    nodes.back_up(replica, backup := replica.folder / "backup")
    intraday = rig.run("--from-period", 2, "--key", "once").json()["version"]
    export = (
        "export",
        intraday,
        "--format",
        "iec",
        "--area",
        NORTH,
        "--start",
        "2090-01-01T00:00Z",
    )
    document = rig(*export).stdout

    shutil.rmtree(archive)
    eventually(lambda: ["cannot use its archive" in text for text in warnings_of(rig)] == [True])
    command = [str(program("tielined")), "backup", str(replica.config), str(backup)]
    assert b"--without-archive" in subprocess.run(command, capture_output=True, check=False).stderr

    # The spares would make up for files that the backup lacks.
    shutil.rmtree(replica.data_dir.with_suffix(".archive"), ignore_errors=True)
    nodes.restore(replica, backup)
    rig.up()
    assert rig("confirm").status == 0
    assert [rig.schedule("--version", version) for version in versions] == schedules
    assert "A18" in document
    assert rig(*export).stdout == document
    assert rig.run("--from-period", 2, "--key", "once").json()["version"] == intraday


def test_a_backup_goes_through_a_link_and_replaces_nothing_but_a_file(tmp_path: Path) -> None:
    (stored := tmp_path / "stored").touch()
    (link := tmp_path / "link").symlink_to(stored)
    (dangling := tmp_path / "dangling").symlink_to(tmp_path / "unmounted/backup")
    os.mkfifo(pipe := tmp_path / "pipe")
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        replica = Cluster.open(rig.folder).replicas(None)[0]
        nodes.back_up(replica, link)
        first = stored.read_bytes()
        nodes.back_up(replica, link)
        assert [file.read_bytes() for file in tmp_path.glob("stored.*")] == [first]
        tielined, before = program("tielined"), stored.read_bytes()
        subprocess.run([tielined, "backup", "--keep", "1", replica.config, link], check=True)
        assert [file.read_bytes() for file in tmp_path.glob("stored.*")] == [before]
        for path in (pipe, dangling):
            command = [str(program("tielined")), "backup", str(replica.config), str(path)]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            assert done.returncode
            assert str(path) in done.stderr
    assert (link.is_symlink(), dangling.is_symlink(), pipe.is_fifo()) == (True, True, True)
    assert stored.read_bytes()


def test_a_backup_destroys_nothing_but_the_groups_own_backups(rig: Rig, tmp_path: Path) -> None:
    cluster = Cluster.open(rig.folder)
    ours, theirs, key = (tmp_path / name for name in ("ours", "theirs", "ca.key"))
    nodes.back_up(cluster.replicas(NORTH)[0], theirs)
    key.write_text("a private key")
    shutil.copy(key, tmp_path / "ours.20200101T000000.000Z")
    shutil.copy(theirs, tmp_path / "ours.20200102T000000.000Z")
    shutil.copy(theirs, tmp_path / "theirs.20200102T000000.000Z")
    before = {file: file.read_bytes() for file in tmp_path.iterdir()}
    config = cluster.replicas(BASIN)[0].config
    command = [str(program("tielined")), "backup", "--keep", "0", str(config)]
    for path, reason in ((key, "not a backup"), (theirs, "a backup of another group")):
        done = subprocess.run([*command, path], capture_output=True, text=True, check=False)
        assert done.returncode
        assert f"{path} will not be replaced: it is {reason}" in done.stderr
    for _ in range(2):
        subprocess.run([*command, ours], check=True)
    assert {file: file.read_bytes() for file in tmp_path.iterdir() if file != ours} == before


@pytest.mark.parametrize("was_archived", [True, False])
def test_a_backup_with_a_plan_that_the_archive_has_lost_outlives_the_next(
    tmp_path: Path, was_archived: bool
) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        cluster = Cluster.open(rig.folder)
        replica, archive = cluster.replicas(NORTH)[0], nodes.shared_archive(cluster, NORTH)
        first, second, _ = rig.commit(), rig.commit(), rig.commit()
        nodes.back_up(replica, backup := tmp_path / "backup")
        nodes.stop(replica)
        nodes.configure(replica, archive={"dir": str(archive), "keep": 1})
        rig.up()
        eventually((archive / f"version/{second:012}.gz").exists)
        if was_archived:
            nodes.back_up(replica, backup)
        with Gateway(cluster.endpoint(NORTH)) as gateway:
            whole, plan = backup.read_bytes(), gateway.plan(first)

        nodes.stop(replica)
        (archive / f"plan/{first:012}.gz").unlink()
        shutil.rmtree(replica.data_dir.with_suffix(".archive"), ignore_errors=True)
        rig.up()
        with pytest.raises(subprocess.CalledProcessError):  # The version lists its plan.
            nodes.back_up(replica, backup)
        (archive / f"lost-through-{first}").touch()
        nodes.back_up(replica, backup)
        earlier = max(tmp_path.glob("backup.*"))
        assert earlier.read_bytes() == whole

        nodes.restore(replica, earlier)
        rig.up()
        with Gateway(cluster.endpoint(NORTH)) as gateway:
            assert gateway.plan(first) == plan


def test_the_archive_and_the_store_can_come_from_two_backups(rig: Rig) -> None:
    cluster = Cluster.open(rig.folder)
    replica, archive = cluster.replicas(None)[0], nodes.shared_archive(cluster, None)
    version = rig.commit()
    schedule = rig.schedule("--version", version)
    nodes.stop(replica)
    nodes.configure(replica, archive={"dir": str(archive), "keep": 1})
    rig.up()
    rig.commit()
    rig.commit()
    eventually((archive / f"version/{version + 1:012}.gz").exists)
    tielined = program("tielined")
    nodes.back_up(replica, weekly := replica.folder / "weekly")
    daily = replica.folder / "daily"
    subprocess.run([tielined, "backup", "--without-archive", replica.config, daily], check=True)

    nodes.stop(replica)
    shutil.rmtree(archive)
    shutil.rmtree(replica.data_dir.with_suffix(".archive"), ignore_errors=True)
    for backup in (weekly, daily):
        shutil.rmtree(replica.data_dir)
        subprocess.run([tielined, "restore", replica.config, backup], check=True)
    rig.up()
    assert rig("confirm").status == 0
    assert rig.schedule("--version", version) == schedule


def test_a_system_without_versions_refuses_another_systems_backups(
    rig: Rig, tmp_path: Path
) -> None:
    for _ in range(2):
        rig.commit()
    with Rig(tmp_path, 1, "--replicas", 1).running() as new:
        for area in (None, NORTH):
            backup = tmp_path / f"{area}.backup"
            nodes.back_up(Cluster.open(rig.folder).replicas(area)[0], backup)
            replica = Cluster.open(new.folder).replicas(area)[0]
            nodes.stop(replica)
            shutil.rmtree(replica.data_dir)
            (replica.folder / "trust.json.group").unlink(missing_ok=True)  # as on a new machine
            command = [
                str(program("tielined")),
                "restore",
                f"--key={Cluster.open(rig.folder).organisation(area) / 'ca.key'}",
                str(replica.config),
                str(backup),
            ]
            done = subprocess.run(command, capture_output=True, check=False)
            assert done.returncode
            assert b"encrypted" not in done.stderr
            assert b"belongs to another group" in done.stderr
            assert not list(replica.data_dir.iterdir())
            assert not list(new.folder.rglob("*.gz"))


def test_an_expelled_area_is_an_obstacle_and_no_longer_answers_alone(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    keys = rig.folder / "credentials/coordination"

    def is_an_obstacle() -> bool:
        done = tieline("status", "--dir", keys, "--json")
        return done.status == 4 and any(NORTH in text for text in done.json(4)["obstacles"])

    def is_in_doubt() -> bool:
        try:
            with Gateway(Cluster.open(rig.folder).endpoint(NORTH), 1.0) as gateway:
                gateway.schedule()
        except UnavailableError as error:
            return "may have been committed" in str(error)
        return False

    with rig.running():
        rig.commit()
        assert tieline("party", "expel", keys, "--area", NORTH).status == 0
        eventually(is_an_obstacle)
        eventually(is_in_doubt)


@pytest.fixture(scope="module")
def founded_again(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    """A system without versions. Beside its folder are backups of its trial, and of itself."""
    with Rig(tmp_path_factory.mktemp("trial"), 1, "--replicas", 1).running() as rig:
        cluster = Cluster.open(rig.folder)

        def back_up(name: str) -> None:
            for area in (None, NORTH):
                nodes.back_up(cluster.replicas(area)[0], rig.folder.with_name(f"{name}-{area}"))

        back_up("without-versions")
        rig.commit()
        back_up("with-a-version")
        rig("down")
        for area in (None, NORTH, BASIN):
            nodes.give_a_new_store(cluster.replicas(area)[0])
        rig.up()
        assert rig.schedule()["version"] == 0
        back_up("own")
        rig.is_left_damaged = True
        yield rig


def restore(replica: Node, backup: Path, *options: str) -> subprocess.CompletedProcess[str]:
    nodes.stop(replica)
    shutil.rmtree(replica.data_dir, ignore_errors=True)
    command = [program("tielined"), "restore", *options, replica.config, backup]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)


@pytest.mark.parametrize("backup", ["with-a-version", "without-versions"])
@pytest.mark.parametrize("area", [None, NORTH])
def test_a_new_machine_never_serves_the_backup_of_a_trial(
    founded_again: Rig, area: str | None, backup: str
) -> None:
    rig, (replica,) = founded_again, Cluster.open(founded_again.folder).replicas(area)
    nodes.stop(replica)  # While it runs, it may write the note again.
    (replica.folder / "trust.json.group").unlink(missing_ok=True)
    assert restore(replica, rig.folder.with_name(f"{backup}-{area}")).returncode == 0
    processes.start(replica)

    def is_refused() -> bool:
        done = rig("schedule", "--node", replica.name)
        assert done.status, done.stdout
        return "the backup belongs to another group" in done.stderr

    eventually(is_refused)
    options = () if area else ("--give-up", "0")  # No area's store can vouch for the numbers.
    assert restore(replica, rig.folder.with_name(f"own-{area}"), *options).returncode == 0
    processes.start(replica)
    eventually(lambda: rig("schedule", "--node", replica.name).status == 0)
    assert rig.schedule("--node", replica.name)["version"] == 0


@pytest.mark.parametrize("backup", ["with-a-version", "without-versions"])
@pytest.mark.in_order
def test_the_backup_of_a_trial_with_the_same_authorities_is_refused(
    founded_again: Rig, backup: str
) -> None:
    (replica,) = Cluster.open(founded_again.folder).replicas(None)
    eventually((replica.folder / "trust.json.group").exists)
    done = restore(replica, founded_again.folder.with_name(f"{backup}-None"))
    assert done.returncode
    assert "belongs to another group" in done.stderr
    assert not list(replica.data_dir.iterdir())


@pytest.mark.in_order
def test_the_backup_from_before_a_mistaken_founding_is_served_on_a_persons_word(
    founded_again: Rig,
) -> None:
    rig, (replica,) = founded_again, Cluster.open(founded_again.folder).replicas(None)
    backup = rig.folder.with_name("with-a-version-None")
    assert restore(replica, backup, "--refounded").returncode == 0
    processes.start(replica)
    eventually(lambda: "--give-up 1" in rig("schedule").stderr)
    assert restore(replica, backup, "--refounded", "--give-up", "1").returncode == 0
    processes.start(replica)
    eventually(lambda: rig("schedule").status == 0)
    assert rig.schedule()["version"] == 1


def test_the_first_version_is_recovered_though_its_other_area_has_a_new_store(
    tmp_path: Path,
) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        cluster = Cluster.open(rig.folder)
        coordinator, gateway = cluster.replicas(None)[0], cluster.replicas(BASIN)[0]
        nodes.back_up(coordinator, backup := tmp_path / "backup")
        rig.commit()
        schedule = rig.schedule()

        nodes.stop(coordinator)
        nodes.give_a_new_store(gateway)
        processes.start(gateway)
        nodes.restore(coordinator, backup)
        eventually(lambda: rig("schedule").status == 0)
        assert rig.schedule() == schedule


def test_a_person_can_vouch_for_a_version_that_a_backup_cannot_verify(tmp_path: Path) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        cluster = Cluster.open(rig.folder)
        coordinator, gateway = cluster.replicas(None)[0], cluster.replicas(BASIN)[0]
        nodes.back_up(coordinator, backup := tmp_path / "backup")
        nodes.give_a_new_store(coordinator)  # So the backup lacks the key that signs the version.
        rig.up()
        assert rig("load").status == 0
        rig.commit()
        schedule = rig.schedule()

        nodes.stop(coordinator)
        nodes.give_a_new_store(gateway)
        processes.start(gateway)
        assert restore(coordinator, backup, "--refounded").returncode == 0
        processes.start(coordinator)
        eventually(lambda: f"--believe {NORTH}" in rig("schedule").stderr)

        assert "admitted areas" in restore(coordinator, backup, "--believe", "nobody").stderr
        assert restore(coordinator, backup, "--refounded", "--believe", NORTH).returncode == 0
        processes.start(coordinator)
        eventually(lambda: rig("schedule").status == 0)
        assert rig.schedule()["flows"] == schedule["flows"]


def test_a_backup_removes_the_copies_that_killed_ones_have_left(rig, tmp_path):
    replica = Cluster.open(rig.folder).replicas(NORTH)[0]
    left = [folder / ".tieline-unchecked-123" for folder in (replica.data_dir.parent, tmp_path)]
    for copy in left:
        copy.write_text("half a database")
    nodes.back_up(replica, tmp_path / "backup")
    assert not any(copy.exists() for copy in left)


def test_a_restore_that_stops_in_the_archive_leaves_no_store_and_can_be_repeated(tmp_path):
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        cluster = Cluster.open(rig.folder)
        replica, archive = cluster.replicas(NORTH)[0], nodes.shared_archive(cluster, NORTH)
        first, second, _ = rig.commit(), rig.commit(), rig.commit()
        nodes.stop(replica)
        nodes.configure(replica, archive={"dir": str(archive), "keep": 1})
        rig.up()
        eventually((archive / f"version/{second:012}.gz").exists)
        nodes.back_up(replica, backup := tmp_path / "backup")
        nodes.stop(replica)
        shutil.rmtree(replica.data_dir)
        whole = (damaged := archive / f"plan/{first:012}.gz").read_bytes()
        damaged.write_text("damaged")
        (in_the_way := archive / f"{damaged}.damaged/folder").mkdir(parents=True)

        command = [str(program("tielined")), "restore", str(replica.config), str(backup)]
        assert subprocess.run(command, check=False).returncode
        assert not (replica.data_dir / "member").exists()

        shutil.rmtree(in_the_way.parent)
        subprocess.run(command, check=True)
        assert gzip.decompress(damaged.read_bytes()) == gzip.decompress(whole)
