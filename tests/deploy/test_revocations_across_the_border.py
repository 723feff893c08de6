"""An area's revocation holds at the coordination service, whose staff need do nothing."""

from contextlib import closing

from tests.deploy.parties import Organisation
from tests.deploy.test_old_copies import is_let_in
from tests.waiting import eventually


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
        for name in ("leaver", "colleague"):
            north.enrol(name, "operator")
        leaver, colleague = north.machines["leaver"], north.machines["colleague"]
        eventually(lambda: is_let_in(leaver))
        assert north.party("revoke", "leaver")["stored"]
        eventually(lambda: not is_let_in(leaver) and is_let_in(colleague))

        # It outlasts the service's own changes and restarts, even while the area cannot repeat it.
        north.stop(north.replicas[0])
        service.enrol("desk", "reader")
        assert service.party("revoke", "desk")["stored"]
        service.restart_as_systemd_would(service.replicas[0])
        eventually(lambda: is_let_in(colleague))
        assert not is_let_in(leaver)
