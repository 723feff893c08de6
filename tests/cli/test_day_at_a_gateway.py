"""A day that is read from a gateway's own copy, while the coordinator is away."""

import json
from types import SimpleNamespace

import pytest
from tieline.cli.reader import _OwnRoom
from tieline.operations.cluster import Cluster
from tieline.v1.control_room_pb2 import AbandonedHorizon, ListVersionsResponse
from tieline.v1.coordinator_pb2 import Run, SubmitRunRequest

from tests.cluster.rig import tieline, write_json
from tests.page.pair import area, grid
from tests.page.room import Room
from tests.waiting import eventually


def test_a_late_day_needs_no_version_that_was_lost_long_ago(tmp_path):
    rig = Room(tmp_path, 1, "--replicas", 1)
    rig.study = rig.study.with_name("pair")
    times = {"start": "2090-01-01T00:00:00Z", "period_minutes": 360}
    write_json(rig.study / "grid.json", grid() | times)
    write_json(rig.study / "areas/a.json", area(coal=20))
    write_json(rig.study / "areas/b.json", area(oil=90))
    with rig.running():
        rig.run().json()
        rig.run("--start", "2090-01-10T00:00:00Z").json()
        rig.run("--start", "2090-01-20T00:00:00Z").json()
        rig.run("--back-to", 2).json()
        rig.run("--start", "2090-01-20T00:00:00Z").json()
    for path in rig.folder.glob("nodes/*/node.json"):
        if "role" in (node := json.loads(path.read_bytes())):  # a replica
            node["archive"] = {"keep": 3}
            write_json(path, node)
    cluster = Cluster.open(rig.folder)
    data = cluster.replicas("b")[0].data_dir
    day = "export", 5, "--format", "iec", "--day", "2090-01-20", "--zone", "UTC"
    with rig.running():
        # So the first has left the store.
        (second,) = eventually(lambda: list(data.glob(f"archive/*/version/{2:012}.gz")))
        (second.parents[1] / "lost-through-1").touch()
        for copy in list(rig.folder.rglob(f"version/{1:012}.gz")):
            copy.unlink()
        with rig.paused(rig.leader()):
            done = tieline(*day, "--dir", cluster.organisation("b"))
    assert done.status == 0 and "your gateway's copy" in done.stderr, done.stderr
    assert "<revisionNumber>2<" in done.stdout  # Version 3 was the first.


class Gateway(_OwnRoom):
    """Versions 3, 5 and 7 went back. It passed over some unread, and lists only what followed."""

    def __init__(self, unlisted):
        self._newest, self._patience_s, self._unlisted = 7, 0, unlisted

    def call(self, method, request, patience_s, hedge_s=0):
        return method(SimpleNamespace(ListVersions=self._list))(request)

    def _list(self, request):
        return ListVersionsResponse(
            runs=[
                Run(version=n, request=SubmitRunRequest(back_to_version=int(n in (3, 5, 7))))
                for n in range(request.before - 1, 0, -1)
            ],
            abandoned=[AbandonedHorizon(version=n) for n in (2, 4, 6) if n > self._unlisted],
            unlisted_through=self._unlisted,
        )


@pytest.mark.parametrize("unlisted", range(8))
def test_the_horizons_that_a_gateway_does_not_list_are_sought_in_its_versions(unlisted):
    assert [left.version for left in Gateway(unlisted).abandoned_horizons()] == [2, 4, 6]
