"""A party's commands beside an expiring authority, and beside other nodes' calls."""

import socket
from contextlib import closing

from tieline.operations.party import authority, invitation
from tieline.operations.party.party import Party

from tests.deploy.parties import Organisation, new_host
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
