"""An operator is told of changes to its own limits and at the coordinator, and of no others'."""

import json
from datetime import UTC, datetime, timedelta

import pytest
from playwright.sync_api import expect
from tieline.operations.cluster import Cluster

from tests.cluster.rig import tieline, write_json
from tests.page.browser import IN_BROWSER, alarm, region
from tests.page.pair import OWN, PERIODS, TIE, area, grid, running_pair
from tests.page.room import TimedRoom, ask

pytestmark = IN_BROWSER
PERIOD = timedelta(hours=6)


def row_grid(start, **ties):
    """Coal in `a` is cheapest and oil in `c` dearest, so the limit holds both ties at 40 MW."""
    return {
        "periods": PERIODS,
        "period_minutes": 360,
        "start": start.isoformat(),
        "areas": ["a", "b", "c"],
        "ties": {"one": TIE, "far": TIE | {"from": "b", "to": "c"}} | ties,
        "limits": {"both": {"ties": {"one": 1, "far": 1}, "limit_mw": 80}},
    }


@pytest.fixture
def row(tmp_path):
    """Its first period has begun."""
    room = TimedRoom(tmp_path, 1, "--replicas", 1)
    room.study = room.study.with_name("row")
    now = datetime.now(UTC)
    room.start = now.replace(hour=now.hour // 6 * 6, minute=0, second=0, microsecond=0)
    dated = {"start": room.start.isoformat()}
    write_json(room.study / "grid.json", row_grid(room.start))
    write_json(room.study / "areas/a.json", area(coal=20) | dated | {"standing_vote": True})
    write_json(room.study / "areas/b.json", area(gas=50) | dated)
    write_json(room.study / "areas/c.json", area(oil=90) | dated)
    with room.running():
        room.run().json()
        yield room


def as_party(room, party, *command):
    return tieline(*command, "--dir", Cluster.open(room.folder).organisation(party))


def load_grid(room, party, document):
    write_json(room.study / "grid.json", document)
    assert as_party(room, party, "load", room.study).status == 0


def status_of(room, party, status):
    return as_party(room, party, "status", "--json").json(status)


def test_an_area_is_told_nothing_of_anothers_tie(row, page):
    assert row("outage", "far", "--from", 1).status == 0
    assert status_of(row, None, 0)["obstacles"] == []  # So every worker has judged its file.
    news = {
        name: ask(
            row.link("--gateway", "--area", name),
            "/tieline.v1.GatewayService/GetBulletin",
            {"version": 1},
        )[1]["bulletin"]
        for name in "ac"
    }
    assert news["a"] == {}
    assert [tie["name"] for tie in news["c"]["changedTies"]] == ["far"]
    page.goto(row.link(*OWN))
    expect(region(page, "Why")).to_contain_text("are hidden: 1.")
    expect(region(page, "Binding limits")).not_to_contain_text("both")
    page.goto(row.link("--gateway", "--area", "b"))
    expect(region(page, "Binding limits")).to_contain_text("both shared")


def test_an_operator_is_told_that_a_neighbour_would_decline_but_not_why(row, page):
    wider = row_grid(row.start, far={"from": "b", "to": "c", "limit_mw": 500})
    for party in None, "b":
        load_grid(row, party, wider)
    assert status_of(row, "a", 4)["obstacles"] == ["c would decline a run"]
    page.goto(row.links("a")[0])
    expect(page.get_by_role("status")).to_have_text("The next run would be declined: c")
    expect(region(page, "Health")).not_to_contain_text("far")
    load_grid(row, "c", wider)
    expect(page.get_by_role("status")).to_contain_text("in touch")
    assert status_of(row, "a", 0)["obstacles"] == []


def test_status_and_pages_say_that_a_run_would_be_rejected_once_an_area_has_left(row, page):
    assert as_party(row, "c", "leave").status == 0
    without = row_grid(row.start) | {"areas": ["a", "b"], "ties": {"one": TIE}, "limits": {}}
    (row.study / "areas/c.json").unlink()
    load_grid(row, None, without)
    assert row.run().status == 2
    for party in None, "a":
        [obstacle] = status_of(row, party, 4)["obstacles"]
        assert "c has left" in obstacle
    assert row("status").status == 4
    for link in row.link(), row.link(*OWN):
        page.goto(link)
        expect(page.get_by_role("status")).to_have_text("The next run would be rejected")
    row.run("--from-period", 0).json()
    expect(page.get_by_role("status")).to_contain_text("in touch")
    assert status_of(row, None, 0)["obstacles"] == []


def test_status_says_that_a_standing_vote_does_not_cover_a_tripped_tie(row):
    assert status_of(row, None, 0)["warnings"] == []
    assert row("outage", "one", "--from", 2).status == 0
    for party in None, "a":
        warnings = status_of(row, party, 0)["warnings"]
        assert "runs cannot go on without a: its flow" in "".join(warnings)
    assert status_of(row, "b", 0)["warnings"] == []


def test_a_forecast_that_leaves_out_the_past_still_has_its_limits_checked(row, page, tmp_path):
    later = area(coal=20) | {"start": (row.start + PERIOD).isoformat()}
    later["thermal_generators"]["coal"]["available_mw"] = [400, 210, 400, 400]
    write_json(path := tmp_path / "a.json", later)
    assert row("revise", path, "--area", "a").status == 0
    page.goto(row.link(*OWN))
    expect(alarm(page, "LIMIT")).to_contain_text("over the present limit of coal")
    expect(alarm(page, "LIMIT")).to_contain_text(f"{row.start + 2 * PERIOD:%H:%M}")
    expect(alarm(page, "LIMIT")).not_to_contain_text(f"{row.start + PERIOD:%H:%M}")
    assert row("outage", "coal", "--area", "a", "--from", 2).status == 0
    expect(alarm(page, "OUTAGE")).to_be_visible()
    expect(alarm(page, "LIMIT")).to_have_count(0)


def test_a_pypsa_generator_that_is_derated_is_over_its_limit(page, tmp_path):
    network = {
        "solver": "pypsa",
        "shedding": {},
        "snapshot_hours": 1,
        "tie_bus": {"one": "x", "two": "x"},
        "buses": {"x": {}},
        "loads": {"town": {"bus": "x", "p_set": [200] * PERIODS}},
        "storage_units": {"lake": {"bus": "x", "p_nom": 10, "state_of_charge_initial": 5}},
        "generators": {
            "coal": {"bus": "x", "p_nom": 400, "marginal_cost": 20, "committable": True}
        },
    }
    with running_pair(tmp_path, network) as room:
        room.run("--from-period", 1).json()
        path = tmp_path / "derated.json"
        path.write_text(json.dumps({"generators": {"coal": {"p_max_pu": [0.5, 1, 0.5, 0.8]}}}))
        assert room("revise", path, "--patch", "--area", "a").status == 0
        page.goto(room.link(*OWN))
        expect(alarm(page, "LIMIT")).to_contain_text("limit of coal")
        expect(alarm(page, "LIMIT")).to_contain_text("MW in period 2.")


def test_an_areas_page_marks_a_lowered_shared_limit_and_a_unit_that_is_gone(page, tmp_path):
    with running_pair(tmp_path) as room:
        page.goto(room.link(*OWN))
        load_grid(room, None, grid(shared_mw=120))
        expect(alarm(page, "OUTDATED")).to_contain_text("change to border")
        load_grid(room, None, grid(shared_mw=60))
        expect(alarm(page, "LIMIT")).to_contain_text("limit of border. It has up to 100 MW")
        write_json(path := tmp_path / "gone.json", {"thermal_generators": {"coal": None}})
        assert room("revise", path, "--patch", "--area", "a").status == 0
        expect(alarm(page, "LIMIT")).to_contain_text("coal (up to")


def test_status_says_that_a_tie_cannot_ramp_into_the_next_run(tmp_path):
    room = TimedRoom(tmp_path, 1, "--replicas", 1)
    room.study, times = tmp_path / "pair", {"start": "2090-01-01T00:00:00Z", "period_minutes": 360}
    write_json(room.study / "grid.json", grid() | times)
    write_json(room.study / "areas/a.json", area(coal=20))
    write_json(room.study / "areas/b.json", area(oil=90))
    with room.running():
        room.run().json()
        room.run("--start", "2090-01-02T00:00:00Z").json()
        load_grid(room, None, grid(limit_mw=[50] * 4 + [10] * 4, ramp_mw=5) | times)
        assert "cannot ramp" in room.run().json(3)["reason"]
        assert "40.00 MW" in status_of(room, None, 4)["obstacles"][0]
        assert status_of(room, "a", 4)["obstacles"][0].endswith("cannot ramp into its limits")
