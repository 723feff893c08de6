"""Renewals when a clock was wrong, or a name has been given to a second key."""

from contextlib import contextmanager
from datetime import datetime, timedelta

import pytest
from cryptography import x509
from tieline.client.renewals import take_up
from tieline.operations.party import authority, enrolment, expiry
from tieline.operations.party.party import Party

from tests.deploy.parties import new_host, tieline


@contextmanager
def issuing_in(days):
    class Shifted(datetime):
        @classmethod
        def now(cls, tz=None):
            return datetime.now(tz) + timedelta(days)

    with pytest.MonkeyPatch.context() as clock:
        clock.setattr(authority, "datetime", Shifted)
        yield


def days_left(path):
    end = x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc
    return round((end - datetime.now(end.tzinfo)) / timedelta(1))


@pytest.fixture
def party(tmp_path):
    """It was founded 355 days ago."""
    with issuing_in(-355):
        return Party.found(tmp_path / "party", "north", [new_host()])


def test_a_renewal_from_a_fast_clock_replaces_no_working_certificate(party):
    with issuing_in(300):
        party.renew(["operator"])
    take_up(party.trust, own := party.folder / "operator.pem")
    assert days_left(own) == 10
    party.renew(expiry.due(party, running=()))
    take_up(party.trust, own)
    assert days_left(own) == 365


def test_a_folders_own_certificate_is_renewed_although_a_person_has_its_name(party, tmp_path):
    party.enrol(tmp_path / "keys", "operator", "operator")
    assert [each.holder for each in expiry.of_party(party) if each.near] == ["operator"]
    tieline("party", "renew", party.folder)
    assert days_left(party.folder / "operator.pem") == 365
    assert len(party.trust.renewals) == 1


def test_a_person_is_warned_of_their_own_certificate(party, tmp_path):
    party.enrol(tmp_path / "keys", "operator", "desk", 10)
    (warning,) = tieline("party", "status", tmp_path / "keys", status=None)["warnings"]
    assert "the certificate of desk expires" in warning


def test_expired_certificates_do_not_count_towards_a_replicas_limit(party, tmp_path, monkeypatch):
    monkeypatch.setattr("tieline.operations.party.party._MOST_GENERATIONS", 6)
    name = party.trust.own.replicas[0].name
    with issuing_in(-100):
        party.enrol(node := tmp_path / "node", "gateway", name, 1)
        for _ in range(5):
            party.sign(enrolment.request(node), "gateway", name, 1)
    for _ in range(3):
        party.renew([name])
    assert party.trust.own.replicas[0].generation <= min(
        issued.generation for issued in party.in_force() if issued.name == name
    )


def test_a_folder_that_a_fast_clock_has_locked_out_renews_itself(tmp_path):
    party = Party.found(tmp_path / "party", "north", [new_host()])
    with issuing_in(300):
        party.renew(["operator"])
    (own := party.folder / "operator.pem").write_text(party.trust.renewals[-1].certificate)
    tieline("party", "renew", party.folder, status=None)
    assert days_left(own) == 365
