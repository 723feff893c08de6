"""An area's revocation holds at the coordination service, whose staff need do nothing."""

import json
import shutil
from contextlib import suppress
from dataclasses import replace

import pytest
from tieline.client import BadRequestError
from tieline.operations.party import cards
from tieline.operations.party.party import Party

from tests.deploy.test_awkward_moments import is_retired
from tests.deploy.test_old_copies import is_let_in
from tests.waiting import eventually


def test_a_person_whom_an_area_has_revoked_is_shut_out_of_the_service(parties):
    service, north = parties
    for party in parties:
        party.open_for_business()
    for name in ("leaver", "colleague"):
        north.enrol(name, "operator")
    leaver, colleague = north.machines["leaver"], north.machines["colleague"]
    eventually(lambda: is_let_in(leaver))
    assert north.party("revoke", "leaver")["stored"]
    eventually(lambda: not is_let_in(leaver) and is_let_in(colleague))

    # It outlasts the service's own changes and restarts, even while the area cannot repeat it.
    north.stop(north.replicas[0])
    service.enrol("desk", "reader")
    assert service.party("revoke", "desk")["stored"]
    service.restart_as_systemd_would(service.replicas[0])
    eventually(lambda: is_let_in(colleague))
    assert not is_let_in(leaver)


def retire(area):
    def attempt():
        area.party("renew")
        with suppress(BadRequestError):  # until the nodes have their renewals
            area.party("retire")
        return is_retired(area.folder)

    eventually(attempt)


def test_a_revocation_outlasts_the_retirement_of_its_authority(parties):
    service, north = parties
    for party in parties:
        party.open_for_business()
        party.await_ready()
    north.enrol("leaver", "operator")
    north.party("rotate")
    service.admit(north)
    north.party("revoke", "leaver")

    def is_followed():
        card = service.machines[service.replicas[0]] / "card-of-north.json"
        return (
            card.exists()
            and len(json.loads(card.read_text())["signed"]["card"]["authorities"]) == 1
        )

    retire(north)
    eventually(is_followed)
    assert is_let_in(north.folder)
    assert not is_let_in(north.machines["leaver"])


def test_a_card_from_an_old_copy_takes_no_revocation_back(tmp_path):
    service = Party.found(tmp_path / "service", None, ["a.example"])
    north = Party.found(tmp_path / "north", "north", ["b.example"])
    north.enrol(tmp_path / "leaver", "operator", "leaver")
    copy = Party(shutil.copytree(north.folder, tmp_path / "copy"))
    (revoked,) = north.revoke("leaver")
    service.admit(north.card, cards.read_signatures(north.folder / "card.json"))
    copy.move("north-gateway-0", "c.example")
    copy.rotate()
    for _ in range(2):
        service.admit(copy.card, cards.read_signatures(copy.folder / "card.json"))
    assert service.trust.still_revoked == {"north": (revoked.serial,)}
    assert service.trust.partners == (copy.card,)


def test_a_followed_revocation_outlasts_the_admission_of_a_card_from_an_old_copy(parties, tmp_path):
    service, north = parties
    for party in parties:
        party.open_for_business()
    north.enrol("leaver", "operator")
    leaver, copy = north.machines["leaver"], Party(shutil.copytree(north.folder, tmp_path / "copy"))
    eventually(lambda: is_let_in(leaver))
    north.party("revoke", "leaver")
    eventually(lambda: not is_let_in(leaver) and is_let_in(north.folder))
    north.stop(north.replicas[0])
    copy.move(north.replicas[0], "127.0.0.1:1")
    copy.rotate()
    service.party("admit", copy.folder / "card.json", "--fingerprint", copy.card.fingerprint)
    assert not is_let_in(leaver)
    service.restart_as_systemd_would(service.replicas[0])
    eventually(lambda: is_let_in(north.folder))
    assert not is_let_in(leaver)


def test_a_revocation_is_admitted_although_a_copy_has_used_its_serial(tmp_path):
    service = Party.found(tmp_path / "service", None, ["a.example"])
    north = Party.found(tmp_path / "north", "north", ["b.example"])
    for name in ("leaver", "other"):
        north.enrol(tmp_path / name, "operator", name)
    copy = Party(shutil.copytree(north.folder, tmp_path / "copy"))
    copy.revoke("other")
    (revoked,) = north.revoke("leaver")
    for folder in (copy, north):
        service.admit(folder.card, cards.read_signatures(folder.folder / "card.json"))
    assert revoked.serial.encode() in service.trust.signed
    assert service.trust.partners == (copy.card,)

    # The command can be repeated, and the next card of the copy takes nothing back.
    service.admit(north.card, cards.read_signatures(north.folder / "card.json"))
    copy.rotate()
    service.admit(copy.card, cards.read_signatures(copy.folder / "card.json"))
    assert service.trust.still_revoked == {"north": (revoked.serial,)}


def admit_cards_of_a_copy(admitting, owner, count):
    """The copy keeps the addresses, and uses the next serials to revoke keys that nobody holds."""
    copy = Party(shutil.copytree(owner.folder, owner.root / "copy"))
    for index in range(count):
        unknown = replace(copy.trust.own, revoked=(f"{index + 1:x}",))
        copy._sign_trust("revoke", unknown, copy.trust.partners)
    admitting.party("admit", copy.folder / "card.json", "--fingerprint", copy.card.fingerprint)


@pytest.mark.parametrize("used_serials", [1, 3])
def test_a_revocation_is_followed_although_a_copy_has_used_its_serial(parties, used_serials):
    service, north = parties
    for party in parties:
        party.open_for_business()
    north.enrol("leaver", "operator")
    leaver = north.machines["leaver"]
    admit_cards_of_a_copy(service, north, used_serials)
    eventually(lambda: is_let_in(leaver))
    north.party("revoke", "leaver")
    eventually(lambda: not is_let_in(leaver) and is_let_in(north.folder))
    north.stop(north.replicas[0])
    service.restart_as_systemd_would(service.replicas[0])
    eventually(lambda: is_let_in(north.folder))
    assert not is_let_in(leaver)


def test_a_gateway_follows_a_revocation_although_a_copy_has_used_its_serial(parties):
    service, north = parties
    for party in parties:
        party.open_for_business()
    (name,) = service.replicas
    (replaced,) = Party(service.folder).register.of(name)
    admit_cards_of_a_copy(north, service, 3)
    service.enrol(name)
    service.party("revoke", name, "--superseded")
    card = north.machines[north.replicas[0]] / "coordination-card.json"
    eventually(lambda: card.exists() and replaced.serial in card.read_text())


def test_a_followed_retirement_outlasts_the_admission_of_a_card_from_an_old_copy(parties):
    service, north = parties
    for party in parties:
        party.open_for_business()
    north.enrol("leaver", "operator")
    unrenewed = north.machines["leaver"]
    north.party("rotate")
    service.admit(north)
    copy = Party(shutil.copytree(north.folder, north.root / "copy"))
    eventually(lambda: is_let_in(unrenewed))
    north.party("renew", "leaver")
    retire(north)
    eventually(lambda: not is_let_in(unrenewed) and is_let_in(north.folder))
    north.stop(north.replicas[0])
    while copy.card.serial <= Party(north.folder).card.serial:
        copy.enrol(north.root / (name := f"guest-{copy.card.serial}"), "operator", name)
        copy.revoke(name)
    service.party("admit", copy.folder / "card.json", "--fingerprint", copy.card.fingerprint)
    assert not is_let_in(unrenewed)
    service.restart_as_systemd_would(service.replicas[0])
    eventually(lambda: is_let_in(north.folder))
    assert not is_let_in(unrenewed)


def test_an_admitted_revocation_outlasts_any_number_of_cards_that_omit_it(tmp_path):
    service = Party.found(tmp_path / "service", None, ["a.example"])
    north = Party.found(tmp_path / "north", "north", ["b.example"])
    signer = north._authorities(north.trust.own)
    for serial, revoked in enumerate([["5ea1ed"], [f"{i:x}" for i in range(1, 200)], []], 2):
        card = replace(north.card, serial=serial, revoked=tuple(revoked))
        cards.write_card(tmp_path / "card.json", card, signer)
        service.admit(card, cards.read_signatures(tmp_path / "card.json"))
    assert "5ea1ed" in service.trust.still_revoked["north"]


def test_a_full_list_of_revocations_keeps_the_latest_expiries_and_stays_full(tmp_path):
    service = Party.found(tmp_path / "service", None, ["a.example"])
    north = Party.found(tmp_path / "north", "north", ["b.example"])
    for days in (300, 3, 30):
        service.enrol(tmp_path / f"{days}", "reader", f"{days}", days)
    soon, later, last = (service.register.of(f"{days}")[0].serial for days in (3, 30, 300))
    earlier = [f"{int(soon, 16) - i:x}" for i in range(1, 9999)]
    signer = service._authorities(service.trust.own)
    for serial, revoked in enumerate([[last, soon], earlier, [later], [last]], 2):
        card = replace(service.card, serial=serial, revoked=tuple(revoked))
        cards.write_card(tmp_path / "card.json", card, signer)
        north.admit(card, cards.read_signatures(tmp_path / "card.json"))
    assert north.trust.still_revoked[""] == (*earlier[-2::-1], soon, later, last)
