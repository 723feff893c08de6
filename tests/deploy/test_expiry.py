"""A certificate or an authority that is about to expire is warned of wherever people look."""

import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from tieline.operations.cluster import Cluster
from tieline.operations.party import authority
from tieline.operations.party.party import Party

from tests.cluster.rig import BASIN, NORTH, Rig, tieline
from tests.page.room import read
from tests.privacy.test_monitoring import totals
from tests.waiting import PATIENCE_S, eventually

pytestmark = pytest.mark.xdist_group("expiry")

WORKER = f"{NORTH}-worker-0"


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with Rig(tmp_path_factory.mktemp("expiry"), 1, "--replicas", 1).running() as rig:
        yield rig


def warnings(folder: Path) -> str:
    return " ".join(tieline("status", "--dir", folder, "--json").json()["warnings"])


def warned_on_page(folder: Path) -> list[str]:
    link = tieline("login", "--dir", folder, "--json").json()["links"][0]
    return [a["name"] for a in read(link, "GetHealth")["areas"] if a.get("certificateExpiring")]


def days_left(cluster: Cluster, name: str) -> int:
    at = totals(cluster, name)["tieline_certificate_expiry_timestamp_seconds"]
    return round((at - time.time()) / 86400)


def test_a_workers_certificate_is_warned_of_until_its_renewal_arrives(
    rig: Rig, tmp_path: Path
) -> None:
    cluster = Cluster.open(rig.folder)
    north, folder = Party(cluster.organisation(NORTH)), cluster.node(WORKER).folder
    assert not warnings(rig.folder)
    north.enrol(folder, "worker", WORKER, 20)
    eventually(lambda: f"the certificate of {WORKER} expires" in warnings(rig.folder))
    assert WORKER in warnings(north.folder)
    assert days_left(cluster, WORKER) == 20
    eventually(lambda: warned_on_page(north.folder) == [NORTH])
    assert (
        warnings(cluster.organisation(None)) == f"a certificate of {NORTH} expires within 30 days"
    )
    assert warned_on_page(cluster.organisation(BASIN)) == []

    north.enrol(tmp_path / "mislaid", "worker", WORKER)
    assert WORKER in tieline("party", "status", north.folder, "--json").json(3)["warnings"][0]
    north.enrol(folder, "worker", WORKER)
    eventually(lambda: tieline("party", "status", north.folder).status == 0)
    eventually(lambda: not warnings(cluster.organisation(None)))


def test_an_area_has_its_worker_throughout_a_renewal(rig: Rig) -> None:
    cluster = Cluster.open(rig.folder)
    worker = cluster.node(f"{BASIN}-worker-0")
    Party(cluster.organisation(BASIN)).enrol(worker.folder, "worker", worker.name)
    give_up, looks_after = time.monotonic() + PATIENCE_S, 5
    while looks_after:
        assert totals(cluster, f"{BASIN}-gateway-0")["tieline_workers"] == 1
        assert time.monotonic() < give_up
        looks_after -= "took up new credentials" in (worker.folder / "node.log").read_text()


def test_a_holder_that_has_expired_is_listed_until_it_is_revoked(rig: Rig, tmp_path: Path) -> None:
    basin = Party(Cluster.open(rig.folder).organisation(BASIN))
    basin.enrol(tmp_path / "old", "worker", "old", 0)
    assert "the certificate of old expired" in tieline("party", "status", basin.folder).stdout
    tieline("party", "revoke", basin.folder, "old", "--json").json()
    assert tieline("party", "status", basin.folder).status == 0


def test_an_authority_counts_as_part_of_every_chain(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = Cluster.open(rig.folder)
    monkeypatch.setattr(authority, "_AUTHORITY_DAYS", 10)
    for area in (None, NORTH):
        Party(cluster.organisation(area)).rotate()
        (said,) = tieline("party", "status", cluster.organisation(area), "--json").json(3)[
            "warnings"
        ]
        assert said.startswith(f"the authority of {area or 'the coordination service'} expires")
    for name in ("coordinator-0", f"{NORTH}-gateway-0", WORKER):
        eventually(lambda name=name: days_left(cluster, name) == 10)  # type: ignore[misc]
    assert warnings(rig.folder).count("must be rotated") == 2
