"""The procedures of docs/runbook.md, on real processes, while runs are in flight."""

import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, closing
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

import pytest
from tieline.client import (
    Access,
    BadRequestError,
    ControlRoom,
    Coordinator,
    Gateway,
    UnavailableError,
)
from tieline.client.trust import Trust
from tieline.generate import Settings, generate
from tieline.reference.audit import audit
from tieline.study import Result, load_study

from tests.cluster.rig import IMPROVE_FOR_S
from tests.deploy.parties import Organisation, cut_down, new_host, stream_of_runs, tieline
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("runbook")  # They share one service.


@dataclass
class Service:
    """Two areas of a study of three. The last, and one tie between the first two, come later."""

    study: Path
    coordination: Organisation
    north: Organisation
    basin: Organisation
    coast: Organisation

    def version_at(self, who: Organisation, folder: Path, replica: str = "") -> int | None:
        """None if the keys in the folder get no answer."""
        endpoint = Access.open(folder).endpoint(who.area)
        client = Gateway if who.area else Coordinator
        try:
            with client(endpoint.only(replica) if replica else endpoint, patience_s=1) as group:
                return group.schedule().version
        except UnavailableError:
            return None

    def leader(self, who: Organisation) -> str:
        client = Gateway if who.area else Coordinator
        with client(Access.open(who.folder).endpoint(who.area)) as group:
            return group.status().leader

    def workers(self, who: Organisation) -> list[str]:
        with Gateway(Access.open(who.folder).endpoint(who.area)) as gateway:
            return list(gateway.status().workers)


@pytest.fixture(scope="module")
def service(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Service]:
    root = tmp_path_factory.mktemp("runbook")
    generate(study := root / "study", Settings(3, (5, 8), ties=5, periods=6, seed=2))
    areas = load_study(study).grid.areas
    with ExitStack() as stack:
        parties = [Organisation(root / (area or "coordination"), area) for area in [None, *areas]]
        service = Service(study, *(stack.enter_context(closing(party)) for party in parties))
        for party, size in zip(parties, (3, 3, 1, 1), strict=True):
            party.found(size)
        for area in (service.north, service.basin):
            service.coordination.admit(area)
            area.admit(service.coordination)
        for party in parties[:3]:
            party.open_for_business()
            party.load(cut_down(study, areas[:2], most_ties=1))
        yield service


def test_a_revoked_worker_is_cut_off_and_its_replacement_carries_on(service: Service) -> None:
    north = service.north
    with stream_of_runs(service.coordination):
        north.enrol("thief", "worker")
        north.start("thief")
        eventually(lambda: "thief" in service.workers(north))
        shutil.copytree(north.folder, old_copy := north.root / "old-copy")
        assert north.party("revoke", "thief")["stored"]
        assert tieline("party", "renew", old_copy)["stored"]
        assert Trust.read(old_copy) == Trust.read(north.folder)
        eventually(lambda: service.workers(north) == ["worker"])
    north.stop("thief")
    del north.roles["thief"]


def test_a_revocation_outlives_a_failover_and_a_whole_old_disk(service: Service) -> None:
    coordination = service.coordination
    coordination.enrol("visitor", "reader")
    del coordination.roles["visitor"]
    visitor, leader = coordination.root / "visitor", service.leader(coordination)
    machine = coordination.machines[leader]
    with stream_of_runs(coordination):
        coordination.stop(leader)
        shutil.copytree(machine, old := machine.with_suffix(".old"))
        coordination.start(leader)
        coordination.await_ready()
        eventually(lambda: service.version_at(coordination, visitor, leader) is not None)
        coordination.party("revoke", "visitor")

        coordination.stop(leader)
        shutil.rmtree(machine)
        old.rename(machine)
        coordination.start(leader)  # Nobody publishes again, so its group must tell it.
        eventually(lambda: service.version_at(coordination, coordination.folder, leader))
        assert service.version_at(coordination, visitor) is None


@pytest.mark.parametrize("name", ["north", "coordination"])
def test_a_leader_is_replaced_at_another_address(service: Service, name: str) -> None:
    """Its old machine is left running, as if it had been stolen."""
    who: Organisation = getattr(service, name)
    partners = [service.coordination] if who.area else [service.north, service.basin]
    moved, address = service.leader(who), new_host()
    with stream_of_runs(service.coordination):
        who.processes["stolen"] = who.processes.pop(moved)
        who.machines[moved] = who.root / "new-machine"
        who.party("move", moved, address)
        for partner in partners:
            partner.admit(who)
        who.enrol(moved)
        who.start(moved)
        who.await_ready()
        # Runs now need the new machine, and everybody must know where it is.
        while (leader := service.leader(who)) != moved:
            who.restart_as_systemd_would(leader)
    who.stop("stolen")


def test_a_dead_replica_of_the_coordinator_is_replaced_with_no_help_from_the_areas(
    service: Service,
) -> None:
    coordination = service.coordination
    dead, address = service.leader(coordination), new_host()
    with stream_of_runs(coordination):
        coordination.processes["dead"] = coordination.processes.pop(dead)
        coordination.processes["dead"].send_signal(signal.SIGSTOP)  # Like a machine that is off.
        coordination.machines[dead] = coordination.root / "replacement"
        assert coordination.party("move", dead, address)["stored"]
        coordination.enrol(dead)
        coordination.start(dead)
        coordination.await_ready()
        with ControlRoom(Access.open(service.basin.folder).endpoint()) as old_card:
            eventually(lambda: old_card.overview().latest_version)
        # An area reaches this leader without a relay only if it has learnt the new address.
        endpoint = Access.open(coordination.folder).endpoint().only(dead)
        while (leader := service.leader(coordination)) != dead:
            coordination.restart_as_systemd_would(leader)
        with ControlRoom(endpoint) as room:
            eventually(
                lambda: all(
                    a.HasField("last_heard") and not a.relayed_by for a in room.health().areas
                )
            )
    coordination.processes["dead"].kill()
    coordination.processes.pop("dead").wait()
    for area in (service.north, service.basin):  # They do so when it suits them.
        area.admit(coordination)


@pytest.mark.parametrize("name", ["north", "coordination"])
def test_an_authority_is_rotated_with_no_restart(service: Service, name: str) -> None:
    who: Organisation = getattr(service, name)
    partners = [service.coordination] if who.area else [service.north, service.basin]
    shutil.copytree(who.folder, before := who.root / "before")
    client = Gateway if who.area else Coordinator
    endpoint = Access.open(who.folder).endpoint(who.area)
    with client(endpoint) as long_lived, stream_of_runs(service.coordination):
        long_lived.schedule()
        who.party("rotate")
        with pytest.raises(BadRequestError, match="renew or revoke these first"):
            who.party("retire")
        for holder in who.roles:
            who.enrol(holder)
        for role in ["operator"] if who.area else ["dispatcher", "reader"]:
            who.party("enrol", who.folder, "--role", role, "--name", role)
        eventually(lambda: all_serve_their_newest(who))
        assert eventually(lambda: service.version_at(who, before))  # It knows only the old one.
        for partner in partners:
            partner.admit(who)
        who.party("revoke", "--superseded")
        who.party("retire")
        for partner in partners:
            partner.admit(who)
        long_lived.schedule()
    assert service.version_at(who, before) is None
    assert len(Trust.read(who.machines[who.replicas[0]]).own.authorities) == 1
    assert all(process.poll() is None for process in who.processes.values())


def all_serve_their_newest(who: Organisation) -> bool:
    newest = {c["holder"]: c["serving"] for c in who.party("status", status=None)["certificates"]}
    return all(newest[name] for name in who.replicas)


def test_a_tie_and_then_an_area_are_added(service: Service) -> None:
    coordination, coast = service.coordination, service.coast
    founders = [service.north, service.basin]
    # By default each run on a changed grid may search for 75 s, and two must fit into one wait.
    with stream_of_runs(coordination, timedelta(seconds=IMPROVE_FOR_S)) as runs:
        eventually(lambda: runs)
        for party in (*founders, coordination):
            party.load(cut_down(service.study, [str(f.area) for f in founders], most_ties=2))
        eventually(lambda: len(runs[-1].flows) == 2)

        coordination.admit(coast)
        coast.admit(coordination)
        coast.open_for_business()
        outside = runs[-1].version
        assert eventually(lambda: service.version_at(coast, coast.folder)) >= outside
        for party in (coast, *founders, coordination):
            party.load(service.study)
        eventually(lambda: len(runs[-1].flows) == 5 and runs[-1].request.from_period)

    plans = {}
    for party in (*founders, coast):
        with Gateway(Access.open(party.folder).endpoint(party.area)) as gateway:
            plans[str(party.area)] = gateway.plan(runs[-1].version)
            assert gateway.schedule(outside).absent == (party is coast)
    result = Result(runs[-1].version, {flow.tie: list(flow.mw) for flow in runs[-1].flows}, plans)
    assert audit(load_study(service.study), result).violations == ()


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_finds_no_fault_in_the_units(tmp_path: Path) -> None:
    for unit in Path("deploy/systemd").glob("*.service"):
        here = unit.read_text().replace("/opt/tieline/.venv/bin", str(Path(sys.executable).parent))
        (copy := tmp_path / unit.name.replace("@", "@one")).write_text(here)
        verdict = subprocess.run(
            ["systemd-analyze", "verify", copy], capture_output=True, text=True
        )
        assert (verdict.returncode, "tieline" in verdict.stderr) == (0, False), verdict.stderr
    assert len(list(tmp_path.iterdir())) == 2
