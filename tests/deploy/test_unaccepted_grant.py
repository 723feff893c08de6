"""A grant that was never accepted neither leaves a node to expire nor has it cut off."""

import pytest
from tieline.client import BadRequestError
from tieline.client.renewals import take_up
from tieline.operations.party import enrolment
from tieline.operations.party.group import Group, consulted
from tieline.operations.party.party import Party

from tests.deploy.parties import new_host, tieline
from tests.waiting import eventually


def test_a_renewal_is_for_the_key_in_use(tmp_path, monkeypatch):
    party = Party.found(tmp_path / "north", "north", [new_host()])
    party.enrol(node := tmp_path / "node", "worker", "w")
    in_use, before = party.register.of("w"), (node / "node.pem").read_bytes()
    monkeypatch.setattr(Group, "in_use", lambda _: in_use)
    party.sign(enrolment.request(tmp_path / "abandoned"), "worker", "w")
    granted = party.register.of("w")[-1].certificate.public_key()
    tieline("party", "renew", party.folder, "w")
    take_up(party.trust, node / "node.pem")
    assert (node / "node.pem").read_bytes() != before
    # Or else `revoke --superseded` would spare the key that was to be replaced.
    assert party.register.of("w")[-1].certificate.public_key() == granted


def test_a_running_worker_keeps_its_key_until_it_has_accepted_the_next(parties, tmp_path):
    _, north = parties
    north.open_for_business()

    def is_connected():
        with consulted(north.folder) as group:
            return any(issued.name == "worker" for issued in group.in_use())

    eventually(is_connected)
    machine, grant = north.machines["worker"], tmp_path / "grant.json"
    north.party(
        "sign", enrolment.request(machine), "--role=worker", "--name=worker", "--out", grant
    )
    with pytest.raises(BadRequestError, match="worker still uses an older certificate"):
        north.party("revoke", "--superseded")
    tieline("enrol", "accept", machine, grant)
    north.party("revoke", "--superseded")
    party = Party(north.folder)
    assert party.trust.own.revoked == (party.register.of("worker")[0].serial,)
