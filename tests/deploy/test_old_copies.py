"""The running replicas are believed over a party's folder, which may be an old copy."""

import shutil
from contextlib import closing
from datetime import timedelta

import pytest
from tieline.client import Access, BadRequestError, ControlRoom, UnavailableError
from tieline.client.trust import Trust
from tieline.operations.party import authority, enrolment
from tieline.operations.party.party import Party

from tests.deploy.parties import Organisation, new_host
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
    for verb in ("renew", "status"):
        with pytest.raises(BadRequestError, match="repeat each change"):
            service.party(verb)
    assert not is_let_in(north)
    service.take_replicas_file()
    service.await_ready()


def test_a_lone_replica_that_is_moved_with_an_old_copy_keeps_an_expulsion(service):
    north = service.begin(1).admit_new("north")
    service.back_up()
    service.party("expel", "--area", "north")
    stored, name = Trust.read(service.folder), "coordinator-0"
    service.lose_folder()
    service.stop(name)
    service.party("move", name, new_host())
    service.enrol(name)
    service.start(name)
    eventually(lambda: Trust.read(service.machines[name]) == stored)

    service.take_replicas_file()
    service.stop(name)
    service.party("move", name, new_host())
    service.config(name).unlink()
    service.enrol(name)
    service.start(name)
    service.await_ready()
    assert Trust.read(service.machines[name]).partner(north.name) is None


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
        party.enrol(tmp_path / "stolen", "worker", "w")
    copy.sign(enrolment.request(tmp_path / "new"), "worker", "w")
    stranger = Party.found(tmp_path / "stranger", "north", [new_host()])
    copy.learn(issued.certificate for issued in (*party.register.all(), *stranger.register.all()))
    revoked = copy.revoke_superseded(copy.register.names())
    assert [issued.serial for issued in revoked] == [party.register.of("w")[0].serial]
