"""Each of a party's changes can be repeated, after whichever write it was interrupted."""

import errno
from functools import partial
from itertools import count
from unittest.mock import Mock

import pytest
from tieline.client.renewals import take_up_personal
from tieline.common import files
from tieline.operations.party import cards, enrolment, expiry
from tieline.operations.party.invitation import Invitation, _enrol
from tieline.operations.party.party import Party

from tests.deploy.parties import new_host


def found(party):
    Party.found(party.folder, "north", ["127.0.0.1"])


def enrol(party):
    party.enrol(party.folder.parent / "replica", "gateway", "north-gateway-0")
    party.enrol(party.folder.parent / "desk", "operator", "desk")


def renew(party):
    party.renew(expiry.due(party, running=()))
    take_up_personal(party.folder)


STEPS = {
    "found": found,
    "enrol": enrol,
    "revoke": lambda party: party.revoke("desk"),
    "rotate": Party.rotate,
    "renew": renew,
    "retire": Party.retire,
}


def fails_at_write(number, step, party):
    writes, write = count(), files.write

    def fill_disk(*arguments, **options):
        if next(writes) >= number:
            raise OSError(errno.ENOSPC, "No space left on device")
        write(*arguments, **options)

    with pytest.MonkeyPatch.context() as disk:
        disk.setattr(files, "write", fill_disk)
        try:
            step(party)
        except OSError:
            return True
    return False


@pytest.mark.parametrize("interrupted", STEPS)
def test_a_change_that_met_a_full_disk_can_be_repeated(tmp_path, interrupted):
    for number in count():
        party = Party(tmp_path / f"{number}/party")
        partner = Party.found(tmp_path / f"{number}/partner", None, ["127.0.0.1"])
        for name, step in STEPS.items():
            if name == interrupted and not fails_at_write(number, step, party):
                assert number > 0
                return
            if name != "found":
                party.learn(())  # as every command does
            step(party)
            card = party.folder / "card.json"
            if name in ("found", "retire"):
                partner.admit(cards.read_card(card), cards.read_signatures(card))
            assert cards.read_card(card) == party.card
        assert {issued.name for issued in party.in_force()} == {"north-gateway-0", "operator"}
        assert {renewal.name for renewal in party.trust.renewals} == {"north-gateway-0", "operator"}
        assert not (party.folder / "ca.next.key").exists()


def test_an_expulsion_can_be_repeated(tmp_path):
    party, partner = (Party.found(tmp_path / str(a), a, ["127.0.0.1"]) for a in ("north", None))
    party.admit(partner.card)
    for _ in range(2):
        party.expel(None)
    assert (party.trust.partners, party.trust.own.serial) == ((), 3)


def test_an_interrupted_invitation_leaves_a_replica_that_has_never_run(tmp_path):
    replica = "north-gateway-0"
    asked = {"workers": 1, "requests": [enrolment.request(tmp_path / n).read_text() for n in "ab"]}
    line = Mock(**{"receive.return_value": asked})
    for number in count():
        party = Party.found(tmp_path / f"{number}/party", "north", [new_host()])
        invited = Invitation.to("127.0.0.1:7400", replica)
        failed = fails_at_write(number, partial(_enrol, invitation=invited, line=line), party)
        assert party.register.may_be_in_use(replica) != failed
        if not failed:
            return
