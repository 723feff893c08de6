"""An old copy of a party's folder renews and replaces keys without knowing of the later ones."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import replace

import grpc
import pytest
from tieline.cli import parties
from tieline.client import Access, Gateway, UnavailableError, exchange
from tieline.client.renewals import take_up
from tieline.client.replicas import Replicas
from tieline.client.trust import Trust
from tieline.operations.party import group
from tieline.operations.party.party import Party
from tieline.v1.trust_pb2 import ExchangeTrustRequest
from tieline.v1.trust_pb2_grpc import TrustServiceStub, add_TrustServiceServicer_to_server

from tests.deploy.test_keys_of_old_copies import NAME, admit, await_seen, use_serials
from tests.deploy.test_old_copies import Service, is_let_in
from tests.deploy.test_party import Answering
from tests.known_issues import expect, known_issue
from tests.waiting import eventually


@pytest.fixture
def service(tmp_path):
    with closing(Service(tmp_path, None)) as made:
        yield made


def rekeyed(root, renewals):
    """A party that has given its replica a new key, and a copy that has renewed the old one."""
    party = Party.found(root / "party", None, ["a.example"])
    party.enrol(root / "old", "coordinator", NAME)
    copy = Party(shutil.copytree(party.folder, root / "copy"))
    for _ in range(renewals):
        party.renew([NAME])
    party.enrol(root / "new", "coordinator", NAME)
    time.sleep(1)  # Certificates are ordered by the second of their issue.
    copy.renew([NAME])
    return party, copy


@pytest.mark.parametrize("renewals", [1, 0])
def test_a_backups_renewal_of_a_revoked_key_does_not_supersede_the_new_one(tmp_path, renewals):
    party, backup = rekeyed(tmp_path, renewals)
    new = party.register.of(NAME)[-1]
    party.revoke_superseded([NAME])
    backup.merge(party.trust)
    backup.learn([new.certificate])
    assert backup.revoke_superseded([NAME]) == []
    backup.renew([NAME])
    assert backup.register.of(NAME)[-1].certificate.public_key() == new.certificate.public_key()


def test_a_live_copys_renewal_of_an_old_key_does_not_supersede_the_new_one(tmp_path):
    party, copy = rekeyed(tmp_path, 0)
    new = party.register.of(NAME)[-1]
    party.merge(copy.trust)
    assert new not in party.revoke_superseded([NAME])


def test_a_clock_that_is_put_back_does_not_make_an_old_key_the_newest(tmp_path, monkeypatch):
    party = Party.found(tmp_path / "party", None, ["a.example"])
    with monkeypatch.context() as ahead:
        ahead.setattr(time, "time_ns", lambda: 2**62)
        party.enrol(tmp_path / "old", "coordinator", NAME)
    (old,) = party.register.of(NAME)
    party.enrol(tmp_path / "new", "coordinator", NAME)
    party.renew([NAME], in_use=[old])
    revoked = party.revoke_superseded([NAME])
    assert [i.certificate.public_key() for i in revoked] == [old.certificate.public_key()] * 2


@pytest.mark.parametrize("backed_up", [0, 1, 2])
@pytest.mark.parametrize("years", [1, -1])
def test_a_wrong_clock_does_not_outlast_its_grant(tmp_path, monkeypatch, years, backed_up):
    party, now = Party.found(tmp_path / "party", None, ["a.example"]), time.time_ns
    for grants in range(4):
        if grants == backed_up:
            backup = Party(shutil.copytree(party.folder, tmp_path / "backup"))
        with monkeypatch.context() as wrong:
            if not grants:
                wrong.setattr(time, "time_ns", lambda: now() + years * 365 * 86400 * 10**9)
            party.enrol(tmp_path / f"desk-{grants}", "dispatcher", "desk")
    replaced = [issued.certificate for issued in party.register.of("desk")]
    backup.enrol(tmp_path / "wanted", "dispatcher", "desk")
    backup.learn(replaced)
    assert {issued.certificate for issued in backup.revoke_superseded(["desk"])} == {*replaced}


@known_issue(
    "known issue S648: If a copy of `party/` grants a key without knowing of another "
    "copy's grant, and one of the two had a wrong clock, `revoke --superseded` can revoke"
    " the new key and keep the replaced one. Check the clock, and run `party status` in a"
    " restored folder, before you enrol.",
)
def test_a_backup_whose_clock_is_behind_grants_the_newest_key(tmp_path, monkeypatch):
    party, now = Party.found(tmp_path / "party", None, ["a.example"]), time.time_ns
    backup = Party(shutil.copytree(party.folder, tmp_path / "backup"))
    party.enrol(tmp_path / "old", "dispatcher", "desk")
    (old,) = party.register.of("desk")
    with monkeypatch.context() as behind:
        behind.setattr(time, "time_ns", lambda: now() - 3600 * 10**9)
        backup.enrol(tmp_path / "new", "dispatcher", "desk")
    backup.learn([old.certificate])
    (revoked,) = backup.revoke_superseded(["desk"])
    expect(revoked.certificate == old.certificate)


def test_a_revocation_that_is_finished_while_it_is_published_asks_for_the_card(
    service, monkeypatch
):
    machine = service.begin(1).machines[NAME]
    await_seen(machine, machine)
    service.stop(NAME)
    service.lose_folder()
    time.sleep(1)  # Certificates are ordered by the second of their issue.
    service.enrol(NAME)
    publish, said = exchange.publish, []

    def publish_as_the_replica_returns(folder, *patience, **options):
        if patience and not service.processes:
            service.start(NAME)
            eventually(lambda: is_let_in(folder))
        return publish(folder, *patience, **options)

    monkeypatch.setattr(exchange, "publish", publish_as_the_replica_returns)
    monkeypatch.setattr(parties, "tell", lambda text, *_, **__: said.append(text))
    parties.revoke(service.folder, superseded=True)
    party = Party(service.folder)
    assert party.card.revoked
    assert parties.card_line(party) in said[-1].splitlines()


def test_a_revocation_that_a_later_command_finishes_asks_for_the_card(service, monkeypatch):
    machine, said = service.begin(1).machines[NAME], []
    await_seen(machine, machine)
    service.stop(NAME)
    service.lose_folder()
    time.sleep(1)  # Certificates are ordered by the second of their issue.
    service.enrol(NAME)
    with group.consulted(service.folder) as silent:
        silent.note_if_blind("", superseded=True)
    monkeypatch.setattr(group.log, "warning", lambda text, *values: said.append(text % values))
    service.start(NAME)
    eventually(lambda: service.states() and Party(service.folder).card.revoked)
    assert any(Party(service.folder).card.fingerprint in line for line in said)


def test_a_replica_is_reached_after_a_backup_has_given_it_a_lower_generation(service):
    service.begin(1).stop(NAME)
    party = Party(service.folder)
    party.enrol(service.machines[NAME], "coordinator", NAME)
    party.revoke_superseded([NAME])
    service.start(NAME)
    service.await_ready()
    service.stop(NAME)
    service.lose_folder()
    service.enrol(NAME)
    service.start(NAME)
    eventually(lambda: service.states() and Party(service.folder).trust.own.revoked)
    assert is_let_in(service.folder)


def test_a_worker_reaches_a_gateway_to_which_a_backup_has_given_a_lower_generation(tmp_path):
    with closing(Service(tmp_path, "north")) as north:
        (name,) = north.begin(1).replicas
        north.stop(name)
        north.enrol(name)
        Party(north.folder).revoke_superseded([name])
        north.start(name)
        north.await_ready()
        eventually(lambda: Trust.read(north.machines["worker"]).own.revoked)
        north.stop(name)
        north.lose_folder()
        north.enrol(name)
        north.start(name)
        north.await_ready()
        with Gateway(Access.open(north.folder).endpoint("north")) as gateway:
            eventually(lambda: gateway.status().workers)


@pytest.mark.parametrize("card", ["later", "same"])
def test_clients_reach_a_replica_whose_key_a_copys_card_does_not_revoke(tmp_path, card):
    north = Party.found(tmp_path / "north", "north", ["b.example"])
    party, copy = rekeyed(tmp_path, 0)
    copy.revoke(NAME)
    use_serials(party, "reader", 2)
    party.revoke_superseded([NAME])
    admit(north, party)
    admit(north, copy)
    if card == "later":
        party.rotate()
    admit(north, party)
    take_up(copy.trust, tmp_path / "old" / "node.pem")  # It has the new key's generation.
    assert is_answered_by(tmp_path / "new", north)
    assert not is_answered_by(tmp_path / "old", north)


def is_answered_by(machine, area):
    """Whether an area's clients take an answer from a stand-in that has a replica's key."""
    pair = (machine / "node.key").read_bytes(), (machine / "node.pem").read_bytes()
    server = grpc.server(ThreadPoolExecutor(1))
    add_TrustServiceServicer_to_server(Answering(), server)
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([pair]))
    server.start()
    endpoint = Access.open(area.folder).endpoint()
    endpoint = replace(endpoint, addresses={NAME: f"127.0.0.1:{port}"}, reread=None)
    try:
        is_offered = exchange.is_stored(exchange.offer(endpoint, area.trust))
        with Replicas(endpoint, TrustServiceStub) as replicas, suppress(UnavailableError):
            replicas.call(
                lambda s: s.ExchangeTrust, ExchangeTrustRequest(), 30 if is_offered else 1
            )
        assert (replicas.answered_at > 0) == is_offered
        return is_offered
    finally:
        server.stop(None)
