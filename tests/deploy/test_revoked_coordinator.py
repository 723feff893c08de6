"""An area's Python clients, once its gateway has followed a revocation by the service."""

import shutil

from tieline.operations.party.party import Party

from tests.deploy.test_old_copies import is_let_in
from tests.waiting import eventually


def test_an_areas_clients_refuse_a_replica_that_its_gateway_knows_to_be_revoked(parties):
    service, north = parties
    for party in parties:
        party.open_for_business()
    (name,) = service.replicas
    (revoked,) = Party(service.folder).register.of(name)
    service.stop(name)
    replaced = shutil.copytree(service.machines[name], service.root / "replaced")
    unaware = shutil.copytree(service.folder, service.root / "unaware")
    service.enrol(name)
    service.start(name)
    service.await_ready()
    assert service.party("revoke", name, "--superseded")["stored"]
    card = north.machines[north.replicas[0]] / "coordination-card.json"
    eventually(lambda: card.exists() and revoked.serial in card.read_text())
    north.party("status")
    assert is_let_in(north.folder)

    service.stop(name)
    service.machines[name] = replaced
    service.start(name)
    eventually(lambda: is_let_in(unaware))
    assert not is_let_in(north.folder)
    north.admit(service)
    assert not is_let_in(north.folder)
