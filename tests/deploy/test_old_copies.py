"""The running replicas are believed over a party's folder, which may be an old copy."""

import shutil
import time
from contextlib import closing
from datetime import timedelta

import pytest
from tieline.client import Access, BadRequestError, ControlRoom, UnavailableError
from tieline.client.trust import Trust
from tieline.operations.party import authority, cards, enrolment
from tieline.operations.party.party import Party

from tests.deploy.parties import Organisation, new_host
from tests.known_issues import expect, known_issue
from tests.waiting import eventually


class Service(Organisation):
    """A coordination service, with a backup of its folder from before any replica was enrolled."""

    def begin(self, size):
        self.found(size)
        self.back_up()
        self.open_for_business()
        return self

    def back_up(self):
        shutil.copytree(self.folder, self.root / "backup", dirs_exist_ok=True)

    def lose_folder(self):
        shutil.rmtree(self.folder)
        shutil.copytree(self.root / "backup", self.folder)

    def take_replicas_file(self):
        shutil.copy(self.machines["coordinator-0"] / "trust.json", self.folder)

    def admit_new(self, name, status=0):
        area = Party.found(self.root / name, name, [new_host()])
        area.admit(Party(self.folder).card)
        card = area.folder / "card.json", "--fingerprint", area.card.fingerprint
        self.party("admit", *card, "--area", name, status=status)
        return area.folder

    def restart(self):
        for name in list(self.processes):
            self.stop(name)
            self.start(name)


@pytest.fixture
def service(tmp_path):
    with closing(Service(tmp_path, None)) as made:
        yield made


def is_let_in(folder):
    try:
        with ControlRoom(Access.open(folder).endpoint(), patience_s=1) as room:
            return bool(room.health().node)
    except UnavailableError:
        return False


def test_the_first_backup_expels_admits_and_revokes(service):
    north = service.begin(1).admit_new("north")
    service.enrol("desk", "reader")
    eventually(lambda: is_let_in(north) and is_let_in(service.machines["desk"]))
    service.lose_folder()
    service.take_replicas_file()
    assert service.party("expel", "--area", "north")["stored"]
    assert service.party("revoke", "desk")["stored"]
    assert not is_let_in(north) and not is_let_in(service.machines["desk"])
    south = service.admit_new("south")
    eventually(lambda: is_let_in(south))


def test_while_no_replica_answers_only_founding_succeeds(service):
    service.found(1)
    service.admit_new("north")
    assert not service.party("move", "coordinator-0", new_host())["stored"]
    service.party("expel", "--area", "north", status=4)
    service.party("rotate", status=4)
    service.party("renew")
    with pytest.raises(UnavailableError, match="the old authority stands"):
        service.party("retire")


def test_changes_made_blind_with_an_old_copy_do_not_undo_an_expulsion(service):
    north = service.begin(1).admit_new("north")
    service.back_up()
    service.party("expel", "--area", "north")
    service.lose_folder()
    service.stop("coordinator-0")
    for name in ("south", "west"):
        service.admit_new(name, status=4)
    service.start("coordinator-0")
    eventually(lambda: is_let_in(service.folder))
    service.await_ready()
    assert not is_let_in(north)
    eventually(lambda: is_let_in(service.root / "south") and is_let_in(service.root / "west"))


@pytest.mark.parametrize("options", [["desk"], ["--superseded"]])
def test_a_blind_revocation_covers_the_keys_that_come_to_light_later(service, options):
    def new_key():
        service.machines["desk"] = service.root / new_host()
        service.enrol("desk", "reader")
        return service.machines["desk"]

    service.begin(1)
    first = new_key()
    service.back_up()
    unknown = new_key()
    eventually(lambda: is_let_in(unknown))
    pem = Party(service.folder).register.of("desk")[-1].certificate.public_bytes(authority.PEM)
    seen = service.machines["coordinator-0"] / "trust.json.seen"
    eventually(lambda: pem in seen.read_bytes())
    service.lose_folder()
    service.stop("coordinator-0")
    time.sleep(1)  # Certificates are ordered by the second of their issue.
    wanted = new_key()
    service.party("revoke", *options, status=4)
    since = new_key()
    service.start("coordinator-0")
    service.await_ready()
    assert is_let_in(since) and is_let_in(wanted) == ("--superseded" in options)
    assert not is_let_in(first) and not is_let_in(unknown)


def test_a_blind_revocation_waits_for_a_stopped_replica_to_take_up_its_new_key(service):
    away = service.begin(3).replicas[2]
    (running,) = Party(service.folder).register.of(away)
    remembered = service.machines["coordinator-0"] / "trust.json.seen"
    pem = (service.machines[away] / "node.pem").read_text()
    eventually(lambda: remembered.exists() and pem in remembered.read_text())
    for name in service.replicas:
        service.stop(name)
    service.lose_folder()
    time.sleep(1)  # Certificates are ordered by the second of their issue.
    request = enrolment.request(service.machines[away])
    grant = Party(service.folder).sign(request, "coordinator", away)
    service.party("revoke", "--superseded", status=4)
    for name in service.replicas:
        service.start(name)
    for name in service.replicas:  # Each must have joined, which no command may find out yet.
        service.restart_as_systemd_would(name)
    service.stop(away)
    eventually(lambda: "ready" in service.states().values())
    assert not Trust.read(service.folder).own.revoked
    service.start(away)
    service.await_ready()
    enrolment.accept(service.machines[away], grant)
    eventually(
        lambda: service.states() and running.serial in Trust.read(service.folder).own.revoked
    )
    service.await_ready()


@known_issue(
    "known issue H495: A drill's copy of `party/` changes the real group, if it can reach"
    " it. Its `move` revokes the real replica.",
)
def test_a_drills_copy_of_the_folder_leaves_the_real_group_alone(service):
    drill = Service(service.begin(1).root / "drill", None)
    shutil.copytree(service.folder, drill.folder)
    drill.party("move", "coordinator-0", new_host(), status=None)
    expect(not Trust.read(service.machines["coordinator-0"]).own.revoked)


def test_a_rotation_made_blind_with_an_old_copy_must_be_repeated(service):
    service.begin(1).admit_new("north")
    service.lose_folder()
    Party(service.folder).rotate()
    for verb in ("renew", "status"):
        with pytest.raises(BadRequestError, match="repeat each change"):
            service.party(verb)
    service.take_replicas_file()
    assert service.party("rotate")["stored"]


def test_a_merged_file_has_the_changes_of_both(tmp_path):
    party = Party.found(tmp_path / "party", None, ["a.example", "b.example", "c.example"])
    areas = {name: Party.found(tmp_path / name, name, ["a.example"]) for name in "abcde"}
    for name in "abc":
        party.admit(areas[name].card)
    party.enrol(tmp_path / "replica", "coordinator", "coordinator-0")
    copy = Party(shutil.copytree(party.folder, tmp_path / "copy"))
    party.expel("a")
    party.admit(areas["d"].card)
    party.renew(["coordinator-0"])
    party.move("coordinator-1", "x.example")
    for name in "ac":
        areas[name].revoke("operator")
        copy.admit(areas[name].card, cards.read_signatures(areas[name].folder / "card.json"))
    copy.expel("b")
    copy.admit(areas["e"].card)
    copy.move("coordinator-0", "y.example")
    copy.merge(party.trust)
    assert set(copy.trust.partners) == {areas[name].card for name in "cde"}
    assert [replica.api[0] for replica in copy.trust.own.replicas] == [*"yxc"]
    assert set(copy.trust.own.revoked) >= {i.serial for i in party.register.of("coordinator-0")}


def test_a_key_that_only_a_dead_replica_has_seen_is_revoked(service):
    service.begin(3).enrol("desk", "reader")
    desk = Access.open(service.machines["desk"]).endpoint().only("coordinator-0")
    with ControlRoom(desk) as room:
        room.health()
    pem = (service.machines["desk"] / "reader.pem").read_text()
    remembered = service.machines["coordinator-1"] / "trust.json.seen"
    eventually(lambda: service.states() and remembered.exists() and pem in remembered.read_text())
    service.stop("coordinator-0")
    service.lose_folder()
    assert service.party("revoke", "desk")["stored"]
    assert not is_let_in(service.machines["desk"])


def test_a_backup_from_within_a_rotation_takes_up_its_renewal_before_it_asks(service):
    service.begin(1).party("rotate")
    service.back_up()
    service.party("renew")
    eventually(lambda: not objection(service, "retire"))
    service.enrol("desk", "reader")
    eventually(lambda: is_let_in(service.machines["desk"]))
    service.lose_folder()
    service.take_replicas_file()
    assert service.party("revoke", "desk")["stored"]
    assert not is_let_in(service.machines["desk"])


def test_a_lone_replica_that_is_moved_with_an_old_copy_keeps_an_expulsion(service):
    north = service.begin(1).admit_new("north")
    service.back_up()
    service.party("expel", "--area", "north")
    stored, name = Trust.read(service.folder), "coordinator-0"
    service.lose_folder()
    service.stop(name)
    service.party("move", name, new_host())
    service.config(name).unlink()
    service.enrol(name)
    service.start(name)
    eventually(lambda: Trust.read(service.machines[name]) == stored)
    service.await_ready()
    merged = Trust.read(service.machines[name])
    assert (merged.partner(north.name), len(merged.own.revoked)) == (None, 1)
    assert merged.own.replicas != stored.own.replicas


def test_a_rotation_from_the_first_backup_keeps_the_replicas(service):
    service.begin(3).stop(away := "coordinator-2")
    service.lose_folder()
    service.take_replicas_file()
    eventually(lambda: "ready" in service.states().values())
    service.party("rotate")
    service.party("renew")
    eventually(lambda: objection(service, "retire").endswith(f"revoke them: {away}"))
    service.start(away)
    eventually(lambda: not objection(service, "retire"))
    service.restart()
    service.await_ready()
    assert len(Trust.read(service.machines[away]).own.authorities) == 1


def objection(service, verb):
    try:
        service.party(verb)
    except BadRequestError as error:
        return str(error)
    return ""


def test_the_first_backup_shuts_out_a_dead_replica_that_only_its_peers_remember(service):
    service.begin(3).stop(dead := "coordinator-2")
    (stolen,) = Party(service.folder).register.of(dead)
    remembered = service.machines["coordinator-0"] / "trust.json.seen"
    pem = (service.machines[dead] / "node.pem").read_text()
    eventually(lambda: remembered.exists() and pem in remembered.read_text())
    service.restart()
    service.lose_folder()
    eventually(lambda: service.party("status", status=None)["replicas"][0]["release"])
    service.party("move", dead, new_host(), status=None)
    service.machines[dead] = service.root / "replacement"
    service.enrol(dead)
    service.start(dead)
    service.await_ready()
    assert Trust.read(service.machines["coordinator-0"]).own.revoked == (stolen.serial,)


def test_a_key_that_an_old_copy_learns_of_does_not_supersede_a_later_one(tmp_path, monkeypatch):
    party = Party.found(tmp_path / "party", "north", [new_host()])
    copy = Party(shutil.copytree(party.folder, tmp_path / "copy"))
    with monkeypatch.context() as earlier:
        earlier.setattr(authority, "_CLOCK_SLACK", timedelta(days=9))
        party.enrol(tmp_path / "first", "worker", "w")
        party.enrol(tmp_path / "stolen", "worker", "w")
    copy.sign(enrolment.request(tmp_path / "new"), "worker", "w")
    stranger = Party.found(tmp_path / "stranger", "north", [new_host()])
    copy.learn(issued.certificate for issued in (*party.register.all(), *stranger.register.all()))
    revoked = copy.revoke_superseded(copy.register.names())
    assert {i.serial for i in revoked} == {i.serial for i in party.register.of("w")}


def test_a_blind_revocation_goes_with_its_trust_file(service):
    service.begin(1).enrol("desk", "reader")
    service.stop("coordinator-0")
    service.party("revoke", "desk", status=4)
    service.take_replicas_file()
    service.start("coordinator-0")
    service.await_ready()
    assert is_let_in(service.machines["desk"])


def test_a_key_that_a_late_revocation_spares_can_be_renewed(tmp_path):
    party, name = Party.found(tmp_path / "party", None, ["a.example"]), "coordinator-0"
    copy = Party(shutil.copytree(party.folder, tmp_path / "copy"))
    for _ in range(2):
        party.enrol(tmp_path / "old", "coordinator", name)
    copy.enrol(tmp_path / "new", "coordinator", name)
    spared, (new,) = copy.register.all(), copy.register.of(name)
    copy.learn(issued.certificate for issued in party.register.of(name))
    assert len(copy.revoke(name, spared)) == 2
    copy.renew([name])
    assert copy.register.of(name)[-1].certificate.public_key() == new.certificate.public_key()


def test_clients_accept_the_new_key_that_an_old_copy_has_numbered_like_the_revoked_one(tmp_path):
    party, name = Party.found(tmp_path / "party", None, ["a.example"]), "coordinator-0"
    copy = Party(shutil.copytree(party.folder, tmp_path / "copy"))
    party.enrol(tmp_path / "old", "coordinator", name)
    time.sleep(1)  # Certificates are ordered by the second of their issue.
    copy.enrol(tmp_path / "new", "coordinator", name)
    (old,), (new,) = party.register.of(name), copy.register.of(name)
    copy.learn([old.certificate])
    assert copy.revoke_superseded([name]) == [old]
    assert copy.trust.own.replicas[0].generation <= new.generation
