"""An old copy of a party's folder renews and replaces keys without knowing of the later ones."""

import shutil
import time
from contextlib import closing

import pytest
from tieline.cli import parties
from tieline.client import exchange
from tieline.client.trust import server_name
from tieline.operations.party import group
from tieline.operations.party.party import Party

from tests.deploy.test_keys_of_old_copies import NAME, admit, await_seen, name_asked_by, use_serials
from tests.deploy.test_old_copies import Service, is_let_in
from tests.waiting import eventually

OLD_KEY_IS_NEWEST = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue S594: a copy's later renewal of an old key counts as the newest",
)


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


@pytest.mark.parametrize("renewals", [1, pytest.param(0, marks=OLD_KEY_IS_NEWEST)])
def test_a_backups_renewal_of_a_revoked_key_does_not_supersede_the_new_one(tmp_path, renewals):
    party, backup = rekeyed(tmp_path, renewals)
    new = party.register.of(NAME)[-1]
    party.revoke_superseded([NAME])
    backup.merge(party.trust)
    backup.learn([new.certificate])
    assert backup.revoke_superseded([NAME]) == []
    backup.renew([NAME])
    assert backup.register.of(NAME)[-1].certificate.public_key() == new.certificate.public_key()


@OLD_KEY_IS_NEWEST
def test_a_live_copys_renewal_of_an_old_key_does_not_supersede_the_new_one(tmp_path):
    party, copy = rekeyed(tmp_path, 0)
    new = party.register.of(NAME)[-1]
    party.merge(copy.trust)
    assert new not in party.revoke_superseded([NAME])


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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue H593: a backup numbers a new key below the generation that clients ask for",
)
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


A_COPY_RAISES_THE_GENERATION = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue H595: clients take the generations of a card that was not admitted",
)


@pytest.mark.parametrize(
    "card", ["later", pytest.param("same", marks=A_COPY_RAISES_THE_GENERATION)]
)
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
    assert name_asked_by(north) == server_name(0, 2)
