"""A grant that was never accepted does not leave a node to expire."""

from tieline.client.renewals import take_up
from tieline.operations.party import enrolment
from tieline.operations.party.group import Group
from tieline.operations.party.party import Party

from tests.deploy.parties import new_host, tieline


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
