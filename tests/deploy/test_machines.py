"""Shutting a machine out covers every key that was made on it, and no other."""

import socket

import pytest
from tieline.operations.party import enrolment
from tieline.operations.party.authority import PEM
from tieline.operations.party.party import Party

REPLICA = "north-gateway-0"


@pytest.fixture
def north(tmp_path):
    return Party.found(tmp_path / "north", "north", ["a.example", "b.example", "c.example"])


def enrol(party, host, *holders):
    """On a machine with that name, or for None on the party's own."""
    for name in holders:
        role = "worker" if "worker" in name else "gateway" if "gateway" in name else "operator"
        with pytest.MonkeyPatch.context() as there:
            if host:
                there.setattr(socket, "gethostname", lambda: host)
            request = enrolment.request(party.folder.parent / f"{host}/{name}")
        party.sign(request, role, name)


def names(revoked):
    return {issued.name for issued in revoked}


SHUT_OUT = {
    "revoke": lambda party: party.revoke(REPLICA),
    "move": lambda party: party.move(REPLICA, "127.0.0.2"),
}


@pytest.mark.parametrize("verb", SHUT_OUT)
def test_a_replica_of_a_trial_takes_only_the_workers_that_joined_with_it(tmp_path, verb):
    north = Party.found(tmp_path / "north", "north", ["127.0.0.1"])
    own = {REPLICA, f"{REPLICA}-worker-0", f"{REPLICA}-worker-1"}
    enrol(north, None, *own, "north-gateway-1-worker-0", "desk")
    assert names(SHUT_OUT[verb](north)) == own


@pytest.mark.parametrize("verb", SHUT_OUT)
def test_a_replica_takes_the_keys_that_were_enrolled_by_hand_on_its_machine(north, verb):
    enrol(north, "a", REPLICA, "spare-worker", "console")
    enrol(north, "b", "north-gateway-1", "other-worker", "desk")
    north.renew(north.register.names())
    SHUT_OUT[verb](north)
    assert names(north.in_force()) == {"north-gateway-1", "other-worker", "desk", "operator"}


def test_a_machine_with_only_workers_is_revoked_by_its_host(north):
    enrol(north, "w", "w.example-worker-0", "w.example-worker-1", "spare-worker")
    assert names(north.revoke("w.example-worker-0")) == {"w.example-worker-0"}
    assert names(north.revoke("w.example")) == {"w.example-worker-1", "spare-worker"}


def test_a_replicas_new_key_supersedes_its_machine_only_if_it_was_made_on_another(north, tmp_path):
    enrol(north, "a", REPLICA, f"{REPLICA}-worker-0")
    (tmp_path / "a" / REPLICA / "request.key").unlink()
    enrol(north, "a", REPLICA)
    assert names(north.revoke_superseded([REPLICA])) == {REPLICA}
    enrol(north, "new", REPLICA)
    assert names(north.revoke_superseded([REPLICA])) == {REPLICA, f"{REPLICA}-worker-0"}


def test_a_machine_that_keeps_a_replica_is_not_shut_out(north):
    enrol(north, "trial", REPLICA, "north-gateway-1", "spare-worker")
    assert names(north.revoke(REPLICA)) == {REPLICA}


def test_the_partys_own_key_is_replaced_if_it_was_made_on_the_machine(tmp_path, monkeypatch):
    with monkeypatch.context() as there:
        there.setattr(socket, "gethostname", lambda: "a")
        party = Party.found(tmp_path / "north", "north", ["a.example"])
    enrol(party, "a", REPLICA)
    assert names(party.revoke(REPLICA)) == {REPLICA, "operator"}
    (issued,) = party.in_force()
    assert issued.certificate.public_bytes(PEM) == (party.folder / "operator.pem").read_bytes()


def test_a_machine_is_shut_out_by_a_command_that_runs_on_it(north):
    enrol(north, None, REPLICA, "spare-worker")
    assert names(north.move(REPLICA, "d.example")) == {REPLICA, "spare-worker", "operator"}
