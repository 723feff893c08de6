"""Stores, losses and shared limits, on the pages and in a plan's CSV."""

import csv
import json

import pytest
from playwright.sync_api import expect
from tieline.generate import Networks, Settings, generate

from tests.cluster.rig import NORTH, PERIODS, write_json
from tests.page.browser import IN_BROWSER, number, region
from tests.page.room import Room

pytestmark = IN_BROWSER


@pytest.fixture(scope="module")
def real(tmp_path_factory):
    room = Room(tmp_path_factory.mktemp("real"), 1, "--replicas", 1)
    room.study = room.study.with_name("real")
    features = Settings(3, (5, 8), 2, PERIODS, networks=Networks.NONE, storage=True, losses=True)
    limits = {
        name: {"net_exports": {NORTH: weight}, "limit_mw": [100 + t for t in range(PERIODS)]}
        for name, weight in (("<b>out", 1), ("in", -1))
    }
    write_json(room.study / "grid.json", generate(room.study, features).grid | {"limits": limits})
    with room.running():
        room.run("--out", out := room.new_result()).json()
        yield room, out


def read(path):
    return json.loads(path.read_bytes())


def test_the_limit_that_binds_comes_first_with_its_price(real, page):
    room, out = real
    prices = read(out / "schedule.json")["shadow_prices"]
    price, name, period = max((p, name, t) for name in prices for t, p in enumerate(prices[name]))
    page.goto(room.links()[0])
    page.get_by_label("Period").fill(str(period))
    expect(region(page, "Shared limits")).to_contain_text("1 of 2 reached")
    first = region(page, "Shared limits").locator("tbody td")
    expect(first.nth(0)).to_have_text(name)
    shown = [number(first.nth(column)) for column in (1, 2, 3, 4)]
    assert shown == pytest.approx([100 + period, 100 + period, 0, price], abs=0.5)
    expect(region(page, "Ties")).to_contain_text("% loss")


def test_an_areas_demand_allows_for_its_stores_and_losses(real, page):
    room, out = real
    demand_mw = read(room.study / f"areas/{NORTH}.json")["demand"]
    page.goto(room.link("--gateway", "--area", NORTH))
    for period in range(PERIODS):
        page.get_by_label("Period").fill(str(period))
        text = region(page, "Plan").locator("dd").first.inner_text()
        assert float("".join(text.split()[:-1])) == pytest.approx(demand_mw[period], abs=0.51)
    for name, store in read(out / f"dispatch/{NORTH}.json")["storage"].items():
        row = region(page, "Units").locator(f'tr:has(td:text-is("{name}")) td')
        expect(row.nth(1)).to_contain_text("store, ending at")
        net_mw = store["discharge_mw"][-1] - store["charge_mw"][-1]
        assert number(row.nth(2)) == pytest.approx(net_mw, abs=0.5)


def test_a_plans_csv_has_its_stores(real, tmp_path):
    room, out = real
    assert room("report", "--area", NORTH, "--no-alone", "--plan", tmp_path / "plan").status == 0
    rows = list(csv.DictReader((tmp_path / "plan").read_text().splitlines()))
    name, store = min(read(out / f"dispatch/{NORTH}.json")["storage"].items())
    net, charge, level = (
        [float(row["mw"]) for row in rows if (row["kind"], row["name"]) == (kind, name)]
        for kind in ("store", "charge", "level")
    )
    assert (charge, level) == (store["charge_mw"], store["level_mwh"])
    assert list(map(sum, zip(net, charge, strict=True))) == pytest.approx(store["discharge_mw"])
