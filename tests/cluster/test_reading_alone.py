"""An area can account for its versions without the coordinator."""

import json

from tieline.api.client import Client
from tieline.cli import reader
from tieline.operations.cluster import Cluster
from tieline.operations.party.party import Party

from tests.cluster.rig import tieline, write_json
from tests.deploy.parties import new_host
from tests.page.pair import area, grid
from tests.page.room import Room


def test_an_area_that_has_been_expelled_reads_its_versions_as_before(tmp_path):
    rig = Room(tmp_path, 1, "--replicas", 1)
    rig.study = rig.study.with_name("pair")
    times = {"start": "2090-01-01T00:00:00Z", "period_minutes": 360}
    write_json(rig.study / "grid.json", grid(loss_factor=0.02) | times)
    write_json(rig.study / "areas/a.json", area(coal=20))
    write_json(rig.study / "areas/b.json", area(oil=90))
    commands = [
        ("report", 3, "--no-alone"),
        ("diff", 1, 3),
        ("export", 3),
        ("export", 3, "--format", "iec", "--day", "2090-01-01", "--zone", "UTC"),
    ]
    with rig.running():
        rig.run().json()
        rig.run("--start", "2090-01-02T00:00:00Z").json()
        assert rig("outage", "two", "--from", "2090-01-01T12:00:00Z").status == 0
        rig.run("--back-to", 1, "--from-period", 1).json()
        cluster = Cluster.open(rig.folder)

        def read():
            return [tieline(*c, "--json", "--dir", cluster.organisation("b")) for c in commands]

        before = [done.json() for done in read()]
        del before[0]["shadow_prices"]
        assert tieline("party", "expel", cluster.organisation(None), "--area", "b").status == 0
        after = read()
        assert all("your gateway's copy" in done.stderr for done in after), after
        assert [json.loads(done.stdout) for done in after] == before


def test_a_reader_says_why_it_waits_before_it_does(tmp_path, monkeypatch, caplog):
    north = Party.found(tmp_path / "north", "north", [new_host()])
    north.admit(Party.found(tmp_path / "service", None, [new_host()]).card)
    monkeypatch.setattr(reader, "_PATIENCE_S", 0.1)
    monkeypatch.setattr(Client, "schedule", lambda *_, run: caplog.text)
    said = str(reader.Reader(north.folder).schedule())
    assert "waiting for the coordinator" in said and "by number" in said
