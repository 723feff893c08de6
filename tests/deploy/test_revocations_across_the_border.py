"""An area's revocation holds at the coordination service, whose staff need do nothing."""

import json
import shutil
from contextlib import suppress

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


def test_a_revocation_outlasts_the_retirement_of_its_authority(parties):
    service, north = parties
    for party in parties:
        party.open_for_business()
        party.await_ready()
    north.enrol("leaver", "operator")
    north.party("rotate")
    service.admit(north)
    north.party("revoke", "leaver")

    def retire():
        north.party("renew")
        with suppress(BadRequestError):  # until the nodes have their renewals
            north.party("retire")
        return is_retired(north.folder)

    def is_followed():
        card = service.machines[service.replicas[0]] / "card-of-north.json"
        return (
            card.exists()
            and len(json.loads(card.read_text())["signed"]["card"]["authorities"]) == 1
        )

    eventually(retire)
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


@pytest.mark.xfail(strict=True, reason="known issue S518: cards are passed on by serial alone")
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
