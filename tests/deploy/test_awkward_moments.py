"""A party's commands beside rotations, expulsions, moves and upgrades."""

import json
import socket
from contextlib import closing, suppress

from tieline.client import BadRequestError
from tieline.client.trust import Trust
from tieline.operations.party import authority, invitation, origin
from tieline.operations.party.party import Party

from tests.deploy.parties import Organisation, new_host, tieline
from tests.deploy.test_invitations import join
from tests.waiting import eventually


def test_a_worker_is_renewed_though_its_authority_expires_first(tmp_path, monkeypatch):
    service = Organisation(tmp_path / "service", None)
    service.found(1)
    with closing(Organisation(tmp_path / "north", "north")) as north:
        with monkeypatch.context() as patch:
            patch.setattr(authority, "_AUTHORITY_DAYS", 10)
            north.found(1)
        north.admit(service)
        north.open_for_business()
        north.party("rotate")
        eventually(
            lambda: north.party("renew") and len(Party(north.folder).register.of("worker")) > 1
        )


def test_a_waiting_machine_does_not_complain_of_calls_for_its_replica(tmp_path):
    with closing(Organisation(tmp_path, None)) as who:
        party = Party.found(who.folder, None, [host := new_host()])
        invited = invitation.Invitation.to(f"{host}:7400", "coordinator-0")
        machine = join(who, host, invited.code)
        assert b"Waiting" in machine.stderr.readline()
        with socket.create_connection((host, 7400)) as caller:
            caller.sendall(b"\x16\x03\x01")  # So begins a TLS handshake.
        assert invitation.call(party, invited) == ["coordinator-0"]
        assert machine.wait() == 0
        assert b"broke off" not in machine.stderr.read()


def test_a_persons_folder_catches_up_after_a_rotation(parties):
    service, _ = parties
    service.open_for_business()
    service.enrol("desk", "reader")
    service.await_ready()
    service.party("rotate")
    service.party("renew", "desk")
    tieline("party", "status", service.machines["desk"])

    def retire():
        with suppress(BadRequestError):  # until the replica has its renewal
            service.party("retire")
        return is_retired(service.folder)

    eventually(retire)
    tieline("party", "status", service.machines["desk"])
    assert is_retired(service.machines["desk"])


def test_a_persons_folder_gives_no_fingerprint_that_is_not_the_cards(parties):
    service, _ = parties
    service.open_for_business()
    service.enrol("desk", "reader")
    service.await_ready()
    service.party("renew", "desk")  # This changes the trust file, but not the card.
    assert service.party("status")["fingerprint"] == Party(service.folder).card.fingerprint
    assert tieline("party", "status", service.machines["desk"])["fingerprint"] is None


def is_retired(folder):
    return len(Trust.read(folder).own.authorities) == 1


def test_a_gateway_that_restarts_while_the_service_is_expelled_finds_it_again(parties):
    service, north = parties
    for party in parties:
        party.open_for_business()
        party.await_ready()
    north.party("expel")
    north.restart_as_systemd_would(gateway := north.replicas[0])
    north.admit(service)
    service.party("rotate")
    eventually((north.machines[gateway] / "coordination-card.json").exists)


def test_a_renewal_names_the_machine_of_a_replica_from_an_earlier_release(parties, monkeypatch):
    _, north = parties
    with monkeypatch.context() as earlier:
        earlier.setattr(origin, "this_machine", lambda: None)
        north.open_for_business()
    north.await_ready()
    north.enrol("console", "operator")
    north.party("renew")
    register = Party(north.folder).register
    marks = [issued.machine for issued in register.of(north.replicas[0])]
    assert marks == [None, register.of("console")[0].machine]


def test_a_replica_that_moves_to_another_port_listens_there(tmp_path):
    party = Party.found(tmp_path / "party", None, ["a.example"])
    party.enrol(node := tmp_path / "node", "coordinator", "coordinator-0")
    party.move("coordinator-0", "a.example:7500")
    party.enrol(node, "coordinator", "coordinator-0")
    assert json.loads((node / "node.json").read_text())["listen"]["api"] == ":7500"
