"""An old copy of a party's folder reuses generations and serials, which must spare no old key."""

import shutil
import time
from contextlib import closing

import pytest
from tieline.client import Access, exchange
from tieline.client.trust import Trust, server_name
from tieline.operations.party import cards, enrolment
from tieline.operations.party.group import consulted
from tieline.operations.party.party import Party

from tests.deploy.parties import tieline
from tests.deploy.test_old_copies import Service, is_let_in
from tests.waiting import eventually

NAME = "coordinator-0"


@pytest.fixture
def service(tmp_path):
    with closing(Service(tmp_path, None)) as made:
        yield made


def await_seen(by, machine):
    seen, pem = by / "trust.json.seen", (machine / "node.pem").read_text()
    eventually(lambda: seen.exists() and pem in seen.read_text())


def admit(party, other):
    party.admit(other.card, cards.read_signatures(other.folder / "card.json"))


def use_serials(copy, role, count):
    """It revokes keys that nobody else knows of."""
    for index in range(count):
        copy.enrol(copy.folder.parent / f"guest-{index}", role, f"guest-{index}")
        copy.revoke(f"guest-{index}")


@pytest.mark.parametrize("way", ["seen", "merged"])
def test_the_renewal_of_an_old_key_does_not_supersede_the_new_one(tmp_path, way):
    party = Party.found(tmp_path / "party", None, ["a.example"])
    copy = Party(shutil.copytree(party.folder, tmp_path / "copy"))
    party.enrol(tmp_path / "old", "coordinator", NAME)
    party.renew([NAME])
    time.sleep(1)  # Certificates are ordered by the second of their issue.
    copy.enrol(tmp_path / "new", "coordinator", NAME)
    old, (new,) = party.register.of(NAME), copy.register.of(NAME)
    if way == "merged":
        copy.merge(party.trust)
    copy.learn(issued.certificate for issued in old)
    assert {i.serial for i in copy.revoke_superseded([NAME])} == {i.serial for i in old}
    copy.renew([NAME])
    renewed = copy.register.of(NAME)[-1]
    assert renewed.certificate.public_key() == new.certificate.public_key()
    assert renewed.generation == 3


def test_clients_refuse_a_revoked_key_that_has_the_generation_of_the_new_one(service):
    machine = service.begin(1).machines[NAME]
    await_seen(machine, machine)
    service.stop(NAME)
    service.lose_folder()
    time.sleep(1)  # Certificates are ordered by the second of their issue.
    service.enrol(NAME)
    service.start(NAME)
    service.await_ready()
    assert service.party("revoke", "--superseded")["stored"]
    own = Trust.read(machine).own
    assert (len(own.revoked), own.replicas[0].generation) == (1, 2)
    assert is_let_in(service.folder)


def test_a_revocation_that_waits_is_not_reported_as_done(service, monkeypatch):
    machine = service.begin(1).machines[NAME]
    await_seen(machine, machine)
    (old,) = Party(service.folder).register.of(NAME)
    service.stop(NAME)
    service.lose_folder()
    time.sleep(1)  # Certificates are ordered by the second of their issue.
    grant = Party(service.folder).sign(enrolment.request(machine), "coordinator", NAME)
    publish = exchange.publish

    def publish_as_the_replica_returns(folder, *patience, **options):
        if patience and not service.processes:
            service.start(NAME)
        return publish(folder, *patience, **options)

    monkeypatch.setattr(exchange, "publish", publish_as_the_replica_returns)
    assert not service.party("revoke", "--superseded", status=4)["stored"]
    service.await_ready()
    assert service.party("status", status=3)["warnings"]
    enrolment.accept(machine, grant)
    eventually(lambda: not service.party("status", status=None)["warnings"])
    assert Trust.read(machine).own.revoked == (old.serial,)
    assert service.party("revoke", "--superseded")["stored"]


def test_a_blind_revocation_waits_for_a_stopped_worker_to_take_up_its_new_key(tmp_path):
    with closing(Service(tmp_path, "north")) as north:
        gateway, machine = north.begin(1).replicas[0], north.machines["worker"]
        await_seen(north.machines[gateway], machine)
        (old,) = Party(north.folder).register.of("worker")
        for name in ("worker", gateway):
            north.stop(name)
        north.lose_folder()
        time.sleep(1)  # Certificates are ordered by the second of their issue.
        grant = Party(north.folder).sign(enrolment.request(machine), "worker", "worker")
        with consulted(north.folder) as group:
            group.note_if_blind("", superseded=True)
        north.start(gateway)
        north.await_ready()
        assert not Trust.read(north.folder).own.revoked
        enrolment.accept(machine, grant)
        north.start("worker")
        eventually(lambda: north.states() and Trust.read(north.folder).own.revoked == (old.serial,))


@pytest.fixture
def founded(tmp_path):
    """An area, the service with one replica enrolled, and a copy of the service's folder."""
    north = Party.found(tmp_path / "north", "north", ["b.example"])
    service = Party.found(tmp_path / "service", None, ["a.example"])
    service.enrol(tmp_path / "replica", "coordinator", NAME)
    admit(north, service)
    return north, service, Party(shutil.copytree(service.folder, tmp_path / "copy"))


def name_asked_by(area):
    endpoint = Access.open(area.folder).endpoint()
    reread = endpoint.reread() if endpoint.reread else None
    assert reread and reread.server_names == endpoint.server_names
    return endpoint.server_names[NAME]


def test_clients_refuse_a_replica_that_a_card_with_a_used_serial_revokes(founded):
    north, service, copy = founded
    use_serials(copy, "reader", 2)
    copy.rotate()
    admit(north, copy)
    service.revoke(NAME)
    admit(north, service)
    north.renew(["operator"])
    assert name_asked_by(north) == server_name(0, 2)


def test_clients_refuse_a_revoked_replica_after_a_later_card_from_a_copy(founded):
    north, service, copy = founded
    service.revoke(NAME)
    admit(north, service)
    use_serials(copy, "reader", 2)
    copy.rotate()
    admit(north, copy)
    assert name_asked_by(north) == server_name(0, 2)


def test_a_card_of_which_only_the_revocations_are_taken_is_not_reported_as_admitted(service):
    service.found(1)
    north = Party(service.admit_new("north"))
    north.enrol(service.root / "leaver", "operator", "leaver")
    copy = Party(shutil.copytree(north.folder, service.root / "copy"))
    use_serials(copy, "operator", 2)
    north.revoke("leaver")
    north.rotate()
    for sender, status in ((copy, 0), (north, 3)):
        card = sender.folder / "card.json", "--fingerprint", sender.card.fingerprint
        said = tieline("party", "admit", service.folder, *card, status=status)
        assert said["admitted"] == (sender == copy)


@pytest.mark.parametrize("order", ["retirement first", "copy first", "merged"])
def test_an_admitted_retirement_outlasts_a_higher_serial(founded, tmp_path, order):
    north, service, _ = founded
    service.rotate()
    admit(north, service)
    copy = Party(shutil.copytree(service.folder, tmp_path / "rotating"))
    service.renew(service.register.names())
    service.retire()
    use_serials(copy, "reader", 2)
    (revoked,) = copy.register.of(NAME)
    copy.revoke(NAME)
    assert copy.card.serial > service.card.serial
    other = Party(shutil.copytree(north.folder, tmp_path / "other")) if order == "merged" else north
    if order == "copy first":
        admit(north, copy)
    admit(north, service)
    if order != "copy first":
        admit(other, copy)
    if order == "merged":
        other.merge(north.trust)
    assert other.trust.partners == (service.card,)
    assert revoked.serial in other.trust.still_revoked[""]
