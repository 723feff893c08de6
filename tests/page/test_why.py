"""An area's own page explains its plan, and says what becomes of it in the area's absence."""

import json
from datetime import timedelta

import pytest
from playwright.sync_api import expect
from tieline import Client
from tieline.generate import Networks, Settings, generate
from tieline.operations.cluster import Cluster

from tests.cluster.rig import NORTH, PERIODS, write_json
from tests.page.browser import IN_BROWSER, alarm, number, region
from tests.page.room import Room
from tests.privacy import nodes

pytestmark = IN_BROWSER

OWN = "--gateway", "--area", NORTH
LAST = PERIODS - 1


class OwnRoom(Room):
    client: Client
    unit: str


@pytest.fixture(scope="module")
def own(tmp_path_factory):
    """Versions 2 and 3 keep the first periods. In version 3 the north loses a unit."""
    room = OwnRoom(tmp_path_factory.mktemp("why"), 1, "--replicas", 1)
    room.study = room.study.with_name("why")
    generate(room.study, Settings(3, (12, 16), 3, PERIODS, networks=Networks.ALL, losses=True))
    path = room.study / f"areas/{NORTH}.json"
    file = json.loads(path.read_bytes())
    file["network"]["overload_price"] = 20
    for line in file["network"]["lines"].values():
        line["limit_mw"] /= 2
    write_json(path, file | {"standing_vote": True})
    with room.running():
        room.client = client = Client(room.folder)
        client.run(improve_for=timedelta(0))
        client.run(from_period=2, improve_for=timedelta(0))
        units = client.report(area=NORTH).plan.thermal
        room.unit = max(units, key=lambda name: units[name].output_mw[LAST])
        assert room("outage", room.unit, "--area", NORTH, "--from", LAST).status == 0
        client.run(from_period=3, improve_for=timedelta(0))
        yield room


def row(page, table, name):
    return region(page, table).locator(f'tr:has(td:first-child:text-is("{name}")) td')


def assert_shows(page, found):
    expect(region(page, "Bus prices").locator("tbody tr")).to_have_count(len(found.bus_prices))
    for bus, price in found.bus_prices.items():
        assert number(row(page, "Bus prices", bus).last) == pytest.approx(price, abs=0.006)
    for marginal in found.marginal:
        expect(region(page, "Marginal units")).to_contain_text(marginal.name)
    for limit in found.binding:
        expect(region(page, "Binding limits")).to_contain_text(f"{limit.from_bus} → {limit.to_bus}")


def test_the_page_says_what_the_commands_say(own, page):
    page.goto(own.link(*OWN))
    periods = list(own.client.explain(area=NORTH))
    assert any(found.binding for found in periods)
    for found in periods:
        page.get_by_label("Period").fill(str(found.period))
        assert_shows(page, found)
    for tie in found.ties:
        shown = [number(row(page, "Ties", tie.tie).nth(n)) for n in (4, 5, 6)]
        assert shown[:2] == pytest.approx([tie.price, tie.neighbours_price], abs=0.006)
        assert shown[2] == pytest.approx(tie.congestion_income, abs=0.5)
    expect(region(page, "Changes").locator("tbody tr").first).to_have_text(
        f"{own.unit} out of service"
    )
    expect(region(page, "Outages")).to_contain_text(f"{own.unit} period {LAST}")
    report, figures = own.client.report(area=NORTH), region(page, "Gain").locator("dd")
    assert number(figures.first) == pytest.approx(report.cost, abs=0.5)
    page.get_by_label("Period").fill("0")
    expect(region(page, "Why")).to_contain_text("last planned by version 1")


def test_any_two_versions_are_compared_and_a_reload_keeps_them(own, page):
    page.goto(own.link(*OWN))
    page.get_by_label("Period").fill(str(LAST))
    page.get_by_label("Show").select_option("1")
    page.get_by_label("Compare with").select_option("3")
    page.get_by_label("Search").fill(own.unit)
    page.reload()
    expect(region(page, "Plan")).to_contain_text("version 1, superseded")
    expect(region(page, "Changes")).to_contain_text(f"{own.unit} back in service")
    expect(row(page, "Units", own.unit).nth(1)).to_have_text("on")
    gain = own.client.report(own.client.schedule(1), NORTH).gain
    assert number(region(page, "Gain").locator("dd").last) == pytest.approx(gain, abs=0.5)


def test_without_a_worker_the_page_says_so_until_one_is_back(own, page):
    own.kill(f"{NORTH}-worker-0")
    page.goto(own.link(*OWN))
    page.get_by_label("Compare with").select_option("3")
    expect(region(page, "Changes")).to_contain_text("This needs a worker")
    own.up()
    expect(region(page, "Changes")).to_contain_text("Nothing has changed")


def test_an_area_that_is_cut_off_with_a_standing_vote_keeps_its_plan(own, page):
    link = own.link(*OWN)
    with own.paused("coordinator-0"):
        page.goto(link)
        expect(alarm(page, "CUT OFF")).to_contain_text("at the flows of version 3")
        expect(region(page, "Standing vote")).to_contain_text("96 more versions")
        expect(region(page, "Outages")).to_contain_text(own.unit)
        expect(region(page, "Bus prices")).to_be_visible()
        expect(alarm(page, "STALE")).to_have_count(0)
    expect(alarm(page, "CUT OFF")).to_have_count(0)


@pytest.mark.in_order  # It adds a version, and the tests above expect the third.
def test_both_pages_say_that_an_area_was_absent(own, page):
    with own.paused(f"{NORTH}-gateway-0"):
        run = own.run("--allow-hold", "--from-period", 3, "--improve-for", "0s").json()
        assert run["absent"] == [NORTH]
        page.goto(own.link())
        expect(page.locator(f'g[data-area="{NORTH}"] .flag')).to_have_text("ABSENT")
        expect(region(page, "History")).to_contain_text(f"{NORTH} absent")
        expect(region(page, "Health")).to_contain_text("vote lasts for 95 more versions")
    page.goto(own.link(*OWN))
    expect(alarm(page, "ABSENT")).to_be_visible()
    assert_shows(page, own.client.explain(3, area=NORTH)[3])


def test_an_area_is_told_that_a_restored_coordinator_refuses_runs(own, page, tmp_path):
    page.goto(own.link(*OWN))
    expect(page.get_by_role("status")).to_contain_text("in touch")
    coordinator = Cluster.open(own.folder).replicas(None)[0]
    nodes.back_up(coordinator, tmp_path / "backup")
    nodes.restore(coordinator, tmp_path / "backup")
    expect(alarm(page, "RESTORED")).to_be_visible()
    expect(page.get_by_role("status")).to_contain_text("refuses runs")
    assert own("confirm").status == 0
    expect(alarm(page, "RESTORED")).to_have_count(0)
