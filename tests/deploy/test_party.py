"""What a party's commands refuse, and what gRPC makes of a revocation. No daemon runs."""

import json
import os
import stat
from collections.abc import Callable
from dataclasses import asdict, replace
from datetime import timedelta
from itertools import count
from pathlib import Path
from typing import NoReturn

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from tieline.cli import parties
from tieline.client import Access, BadRequestError, exchange
from tieline.client.trust import Trust, compact, server_name
from tieline.operations.party import authority, cards, enrolment
from tieline.operations.party.cards import read_card, read_signatures
from tieline.operations.party.party import Party
from tieline.v1.trust_pb2 import ExchangeTrustRequest, ExchangeTrustResponse
from tieline.v1.trust_pb2_grpc import TrustServiceServicer, add_TrustServiceServicer_to_server

from tests.client.servers import Servers
from tests.deploy.parties import new_host, tieline


@pytest.fixture
def north(tmp_path: Path) -> Party:
    return Party.found(tmp_path / "north", "north", ["a.example", "b.example", "c.example"])


@pytest.fixture
def coordination(tmp_path: Path) -> Party:
    return Party.found(tmp_path / "coordination", None, [f"{new_host()}:8400"])


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


REFUSED: dict[str, Callable[[Party, Path], object]] = {
    "already belongs": lambda party, _: Party.found(party.folder, "north", ["a"]),
    "1, 3 or 5": lambda _, new: Party.found(new, None, ["a", "b"]),
    "share a port": lambda party, _: party.move("north-gateway-0", "b.example:7401"),
    "not HOST or HOST:PORT": lambda party, _: party.move("north-gateway-0", "https://a"),
    "not one of the replicas": lambda party, new: party.enrol(new, "gateway", "north-gateway-3"),
    "is a replica's": lambda party, new: party.enrol(new, "worker", "north-gateway-0"),
    "--role: must be": lambda party, new: party.enrol(new, "dispatcher", "mine"),
    "already has the role operator": lambda party, new: party.enrol(new, "worker", "operator"),
    "no certificate for": lambda party, _: party.revoke("nobody"),
    "must be the coordination service's": lambda party, _: party.admit(party.card),
    "not admitted the coordination service": lambda party, _: party.expel(None),
    "no rotation": lambda party, _: party.retire(),
    "not from `tieline enrol": lambda party, _: party.sign(party.folder / "ca.pem", "worker", "w"),
}


@pytest.mark.parametrize("words", REFUSED)
def test_bad_input_changes_nothing(north: Party, tmp_path: Path, words: str) -> None:
    before = contents(tmp_path)
    with pytest.raises(BadRequestError, match=words):
        REFUSED[words](north, tmp_path / "new")
    assert contents(tmp_path) == before


@pytest.mark.parametrize("area", ["a/b", "a\\b", ".north", "north\n", "n" * 300], ids=range(5))
def test_no_party_is_founded_for_an_area_that_no_grid_can_list(tmp_path: Path, area: str) -> None:
    with pytest.raises(BadRequestError, match="--area"):
        parties.found(tmp_path / "new", ["a.example"], area)
    assert not (tmp_path / "new").exists()


def test_a_card_needs_its_fingerprint_and_cannot_go_back(north: Party, coordination: Party) -> None:
    admit = ["party", "admit", coordination.folder, north.folder / "card.json", "--fingerprint"]
    old, signatures = north.card, read_signatures(north.folder / "card.json")
    north.revoke("operator")
    with pytest.raises(BadRequestError, match="--fingerprint"):
        tieline(*admit, old.fingerprint)
    tieline(*admit, north.card.fingerprint)
    with pytest.raises(BadRequestError, match="admitted already"):
        coordination.admit(old, signatures)
    assert b"a.example" not in (north.folder / "card.json").read_bytes()


def test_a_card_changes_only_with_what_concerns_others(
    north: Party, coordination: Party, tmp_path: Path
) -> None:
    sent = north.card
    north.admit(coordination.card)
    north.enrol(tmp_path / "worker", "worker", "w")
    north.revoke("w")
    assert north.card == read_card(north.folder / "card.json") == sent


def test_a_grant_is_good_only_where_its_key_was_made(north: Party, tmp_path: Path) -> None:
    grant = north.sign(enrolment.request(mine := tmp_path / "mine"), "worker", "w")
    enrolment.request(other := tmp_path / "other")
    with pytest.raises(BadRequestError, match="answers another request"):
        enrolment.accept(other, grant)
    for _ in range(2):
        enrolment.accept(mine, grant)
    assert {stat.S_IMODE(key.stat().st_mode) for key in tmp_path.rglob("*.key")} == {0o600}


def test_enrolling_after_a_new_founding_drops_the_old_authority(
    north: Party, tmp_path: Path
) -> None:
    north.revoke("operator")  # Its serial is now the higher one.
    north.enrol(person := tmp_path / "person", "operator", "bob")
    north.enrol(worker := tmp_path / "worker", "worker", "w")
    new = Party.found(tmp_path / "new", "north", ["a.example"])
    new.enrol(person, "operator", "bob")
    assert Trust.read(person) == new.trust
    assert (person / "ca.pem").read_bytes() == (new.folder / "ca.pem").read_bytes()

    grant, before = new.sign(enrolment.request(worker), "worker", "w"), contents(worker)
    with pytest.raises(BadRequestError, match="stop the node and delete"):
        enrolment.accept(worker, grant)
    assert contents(worker) == before


def test_a_new_founding_is_noticed_whatever_the_serials(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as earlier:
        earlier.setattr(authority, "_CLOCK_SLACK", timedelta(days=9))
        old = Party.found(tmp_path / "old", "north", ["a.example"])
    new = Party.found(tmp_path / "new", "north", ["a.example"])

    # A running replica puts its own file back unless the new one has a higher serial.
    old.enrol(replica := tmp_path / "replica", "gateway", "north-gateway-0")
    grant = new.sign(enrolment.request(replica), "gateway", "north-gateway-0")
    before = contents(replica)
    with pytest.raises(BadRequestError, match="stop the node and delete"):
        enrolment.accept(replica, grant)
    assert contents(replica) == before

    # A request is public, and a thief can give the stolen authority's file any serial.
    new.enrol(person := tmp_path / "person", "operator", "bob")
    old.revoke("operator")
    grant = old.sign(enrolment.request(person), "operator", "bob")
    with pytest.raises(BadRequestError, match="has a later authority"):
        enrolment.accept(person, grant)
    assert Trust.read(person) == new.trust


def test_a_node_that_missed_a_whole_rotation_can_be_enrolled(north: Party, tmp_path: Path) -> None:
    north.enrol(worker := tmp_path / "worker", "worker", "w")
    north.revoke("w")
    north.rotate()
    north.enrol(north.folder, "operator", "operator")
    north.retire()
    north.enrol(worker, "worker", "w")
    assert Trust.read(worker) == north.trust


@pytest.mark.parametrize("role", ["ca", "../elsewhere", 7])
def test_a_grants_role_cannot_name_another_file(north: Party, tmp_path: Path, role: object) -> None:
    grant = north.sign(enrolment.request(north.folder), "operator", "bob")
    (path := tmp_path / "grant.json").write_text(json.dumps(asdict(grant) | {"role": role}))
    before = contents(north.folder)
    with pytest.raises(BadRequestError, match=r"grant\.json: .* role"):
        enrolment.accept(north.folder, enrolment.Grant.read(path))
    assert contents(north.folder) == before


@pytest.mark.parametrize(
    ("role", "name", "altered"),
    [
        ("worker", "worker-0", {"role": "operator"}),
        ("operator", "bob", {"role": "gateway"}),
        ("operator", "bob", {"name": "carol"}),
        ("operator", "bob", {"trust": 7}),
        ("worker", "worker-0", {"monitor_token": None}),
        ("worker", "worker-0", {"monitor_token": "\ud800"}),
    ],
)
def test_a_grant_must_agree_with_its_certificate(
    north: Party, tmp_path: Path, role: str, name: str, altered: dict[str, object]
) -> None:
    grant = north.sign(enrolment.request(north.folder), role, name)
    (path := tmp_path / "grant.json").write_text(json.dumps(asdict(grant) | altered))
    before = contents(north.folder)
    with pytest.raises(BadRequestError, match=r"grant\.json: "):
        enrolment.accept(north.folder, enrolment.Grant.read(path))
    assert contents(north.folder) == before


def test_a_replicas_grant_must_have_a_trust_file_that_lists_it(
    north: Party, tmp_path: Path
) -> None:
    grant = north.sign(enrolment.request(tmp_path / "node"), "gateway", "north-gateway-1")
    smaller = Party.found(tmp_path / "smaller", "north", ["a.example"])
    replace(grant, trust=smaller.trust.document.decode()).write(path := tmp_path / "grant.json")
    before = contents(tmp_path)
    with pytest.raises(BadRequestError, match=r"grant\.json: .* no replica north-gateway-1"):
        enrolment.accept(tmp_path / "node", enrolment.Grant.read(path))
    assert contents(tmp_path) == before


def test_a_grant_goes_through_a_link_and_replaces_nothing_but_a_file(
    north: Party, tmp_path: Path
) -> None:
    (link := tmp_path / "link").symlink_to(tmp_path / "grant.json")
    os.mkfifo(pipe := tmp_path / "pipe")
    request = enrolment.request(tmp_path / "person")
    with pytest.raises(BadRequestError, match="--out"):
        parties.sign(north.folder, request, "operator", "bob", pipe)
    assert (pipe.is_fifo(), north.register.of("bob")) == (True, [])
    parties.sign(north.folder, request, "operator", "bob", link)
    assert enrolment.Grant.read(tmp_path / "grant.json").name == "bob"


@pytest.mark.parametrize(
    "out",
    ["north/ca.key", "north/trust.json", "north/monitor.token", "person/request.key", "link"],
)
def test_a_grant_replaces_no_key_and_no_file_of_its_party(
    out: str, north: Party, tmp_path: Path
) -> None:
    (tmp_path / "link").symlink_to(north.folder / "ca.key")
    request = enrolment.request(tmp_path / "person")
    for elsewhere in (north.folder / "grant.json", north.folder / "grant.json", tmp_path / "note"):
        (tmp_path / "note").write_text("Another file may be replaced.")
        parties.sign(north.folder, request, "operator", "bob", elsewhere)
    before = contents(tmp_path)
    with pytest.raises(BadRequestError, match="--out"):
        parties.sign(north.folder, request, "operator", "bob", tmp_path / out)
    assert contents(tmp_path) == before


def test_a_late_grant_does_not_undo_a_revocation(north: Party, tmp_path: Path) -> None:
    grant = north.sign(enrolment.request(person := tmp_path / "person"), "operator", "bob")
    north.revoke("operator")
    north.trust.write(person)
    enrolment.accept(person, grant)
    assert Trust.read(person) == north.trust


@pytest.mark.parametrize("name", ["bob", "carol"])
def test_a_revoked_key_is_not_certified_again(name: str, north: Party, tmp_path: Path) -> None:
    north.sign(request := enrolment.request(tmp_path / "person"), "operator", "bob")
    north.sign(request, "operator", "bob")  # The first grant may have been lost.
    north.revoke("bob")
    before = contents(tmp_path)
    with pytest.raises(BadRequestError, match="its key is that of a revoked certificate of bob"):
        north.sign(request, "operator", name)
    assert contents(tmp_path) == before
    (tmp_path / "person/request.key").unlink()
    north.enrol(tmp_path / "person", "operator", name)


def test_a_card_lists_only_the_revocations_that_still_matter(
    north: Party, coordination: Party, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    coordination.admit(north.card)
    with monkeypatch.context() as earlier:
        earlier.setattr(authority, "_CLOCK_SLACK", timedelta(days=9))
        north.sign(enrolment.request(tmp_path / "a"), "operator", "expired", days=-2)
    north.enrol(tmp_path / "b", "operator", "stolen")
    north.revoke("expired")
    (stolen,) = north.revoke("stolen")
    assert north.card.revoked == (stolen.serial,)

    north.rotate()
    assert north.card.revoked == (stolen.serial,)
    north.enrol(north.folder, "operator", "operator")
    north.retire()
    assert north.card == read_card(north.folder / "card.json")
    assert (len(north.card.revoked), len(north.trust.own.revoked)) == (0, 2)
    coordination.admit(north.card, read_signatures(north.folder / "card.json"))


def test_gateways_are_still_told_the_revocations_of_a_retired_authority(
    coordination: Party, tmp_path: Path
) -> None:
    coordination.enrol(tmp_path / "replica", "coordinator", "coordinator-0")
    (stolen,) = coordination.revoke("coordinator-0")
    coordination.rotate()
    for role in ("dispatcher", "reader"):
        coordination.enrol(coordination.folder, role, role)
    coordination.retire()
    assert coordination.card.revoked == (stolen.serial,)


def test_a_holder_takes_only_its_own_partys_trust_files(north: Party, tmp_path: Path) -> None:
    north.enrol(worker := tmp_path / "worker", "worker", "w")
    stranger = Party.found(tmp_path / "stranger", "north", ["x.example"])
    for party, taken in ((stranger, False), (north, True)):
        party.rotate()
        reply = ExchangeTrustResponse(trust_json=party.trust.document)
        exchange.take_latest(worker, {"replica": reply})
        assert (Trust.read(worker) == party.trust) == taken


class Answering(TrustServiceServicer):
    def ExchangeCards(self, request: object, context: object) -> NoReturn:  # noqa: N802
        raise NotImplementedError

    def ExchangeTrust(self, request: object, context: object) -> ExchangeTrustResponse:  # noqa: N802
        return ExchangeTrustResponse(serial=1)


def test_python_clients_shun_a_revoked_replica(tmp_path: Path) -> None:
    servers, party = Servers(tmp_path), Party(tmp_path / "party")
    address = servers.start(lambda server: add_TrustServiceServicer_to_server(Answering(), server))

    def trouble() -> str:
        endpoint = Access.open(party.folder).endpoint("north")
        channels = replace(endpoint, addresses={"north-gateway-0": address}).channels()
        return exchange.ask(channels, ExchangeTrustRequest())["north-gateway-0"].trouble

    party.enrol(tmp_path / "renewed", "gateway", "north-gateway-0")
    assert trouble() == ""
    party.revoke_superseded(["north-gateway-0"])
    assert trouble() == "its certificate is not one that we trust"
    servers.close()


def test_a_renewal_keeps_the_operators_monitoring_token(north: Party, tmp_path: Path) -> None:
    north.enrol(node := tmp_path / "node", "worker", "w")
    (node / "monitor.token").write_text("the operator's own")
    north.enrol(node, "worker", "w")
    assert (node / "monitor.token").read_text() == "the operator's own"


def test_a_replica_is_not_enrolled_over_a_worker(north: Party, tmp_path: Path) -> None:
    north.enrol(node := tmp_path / "node", "worker", "w")
    before = contents(node)
    with pytest.raises(BadRequestError, match="belongs to a worker"):
        north.enrol(node, "gateway", "north-gateway-0")
    assert contents(node) == before


def test_an_enrolment_that_must_fail_issues_nothing(north: Party, coordination: Party) -> None:
    before = contents(north.folder.parent)
    with pytest.raises(BadRequestError, match="belongs to"):
        north.enrol(coordination.folder, "operator", "ann")
    assert contents(north.folder.parent) == before


@pytest.mark.parametrize("ending", ["expiry", "rotation"])
def test_a_card_that_has_grown_too_large_can_be_admitted_again(
    north: Party, coordination: Party, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ending: str
) -> None:
    coordination.admit(north.card)
    monkeypatch.setattr(cards, "_MOST_BYTES", len(compact(asdict(north.card))) + 100)
    monkeypatch.setattr(authority, "_CLOCK_SLACK", timedelta(days=9))
    with monkeypatch.context() as earlier:
        earlier.setattr("tieline.operations.party.party._CLOCKS_APART", timedelta(days=9))
        for n in range(4):
            north.sign(enrolment.request(tmp_path / str(n)), "operator", "old", days=-2)
        north.revoke("old")
        with pytest.raises(BadRequestError, match="larger"):
            coordination.admit(north.card, read_signatures(north.folder / "card.json"))
        if ending == "rotation":
            north.rotate()
            north.enrol(north.folder, "operator", "operator")
            north.retire()
    if ending == "expiry":
        north.revoke("old")
    sent = north.folder / "card.json"
    coordination.admit(read_card(sent), read_signatures(sent))


@pytest.mark.parametrize("file", ["ca.pem", "card.json", "operator.key", "operator.pem"])
def test_founding_a_party_overwrites_nothing(tmp_path: Path, file: str) -> None:
    (tmp_path / file).write_text("the company's own")
    with pytest.raises(BadRequestError, match=file):
        Party.found(tmp_path, "north", ["a.example"])
    assert contents(tmp_path) == {tmp_path / file: b"the company's own"}


@pytest.mark.parametrize(("role", "name"), [("worker", "w"), ("gateway", "north-gateway-1")])
def test_a_replicas_key_is_not_replaced_by_another_nodes(
    north: Party, tmp_path: Path, role: str, name: str
) -> None:
    north.enrol(node := tmp_path / "node", "gateway", "north-gateway-0")
    before = contents(tmp_path)
    with pytest.raises(BadRequestError, match="north-gateway-0"):
        north.enrol(node, role, name)
    assert contents(tmp_path) == before
    grant, key = north.sign(enrolment.request(node), role, name), node / "node.key"
    with pytest.raises(BadRequestError, match="north-gateway-0"):
        enrolment.accept(node, grant)
    assert key.read_bytes() == before[key]


def test_a_renewal_keeps_the_links_to_an_operators_files(north: Party, tmp_path: Path) -> None:
    north.enrol(node := tmp_path / "node", "worker", "w")
    (node / "node.json").rename(managed := tmp_path / "managed.json")
    (node / "node.json").symlink_to(managed)
    (node / "monitor.token").unlink()
    (node / "monitor.token").symlink_to(tmp_path / "not mounted yet")
    north.enrol(node, "worker", "w")
    assert (node / "node.json").is_symlink() and (node / "monitor.token").is_symlink()


def test_a_replicas_certificate_stays_small_enough_however_often_it_is_renewed(
    north: Party, tmp_path: Path
) -> None:
    name, folders = "north-gateway-0", (tmp_path / str(number) for number in count())

    def renew() -> bytes:
        chain = north.sign(enrolment.request(next(folders)), "gateway", name).certificate
        return x509.load_pem_x509_certificate(chain.encode()).public_bytes(Encoding.DER)

    for _ in range(150):
        renew()
    with pytest.raises(BadRequestError, match="--superseded"):  # Its clients ask for the first.
        renew()
    north.revoke_superseded([name])
    for _ in range(50):
        renewed = renew()
    assert len(renewed) < 7000  # A node takes a chain of 8,192 bytes.
    assert server_name(0, north.trust.own.replicas[0].generation).encode() in renewed
