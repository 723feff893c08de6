"""Limits of a party's commands that were once only recorded. The open ones are expected to fail."""

import socket
import time
from contextlib import closing

import pytest
from tieline.operations.party import authority, invitation
from tieline.operations.party.party import Party

from tests.deploy.parties import Organisation, new_host
from tests.deploy.test_invitations import join
from tests.deploy.test_old_copies import is_let_in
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


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="known issue KS7: the service learns of an area's revocation only from a new card",
)
def test_a_person_whom_an_area_has_revoked_is_shut_out_of_the_service(tmp_path):
    with (
        closing(Organisation(tmp_path / "service", None)) as service,
        closing(Organisation(tmp_path / "north", "north")) as north,
    ):
        service.found(1)
        north.found(1)
        for one, other in ((service, north), (north, service)):
            one.admit(other)
            one.open_for_business()
        north.enrol("desk", "operator")
        eventually(lambda: is_let_in(north.machines["desk"]))
        assert north.party("revoke", "desk")["stored"]
        time.sleep(2)  # A gateway is in touch with the service more often than that.
        if any(is_let_in(north.machines["desk"]) for _ in range(20)):
            pytest.fail("the service still lets the person in")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="known issue KB6: any caller is reported as an enrolment that has failed",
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
        if b"broke off" in machine.stderr.read():
            pytest.fail("it reports a failure, although the enrolment went well")
