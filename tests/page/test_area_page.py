"""An area's own page, in a real browser."""

import json
from base64 import b64decode, b64encode

import pytest
from playwright.sync_api import Page, Route, expect

from tests.cluster.rig import NORTH, PERIODS, write_json
from tests.page.browser import IN_BROWSER, number, region
from tests.page.room import Room

pytestmark = IN_BROWSER


def test_an_operator_sees_its_plan_without_the_coordinator(room: Room, page: Page) -> None:
    demand_mw = json.loads((room.study / f"areas/{NORTH}.json").read_bytes())["demand"]
    patch = {"demand": [*demand_mw[:-1], demand_mw[-1] + 9000], "shedding_price": 3000}
    write_json(room.study / f"scenarios/short/areas/{NORTH}.json", patch)
    assert room("load").status == 0
    out = room.new_result()
    room.run("--scenario", "short", "--out", out).json()
    plan = json.loads((out / f"dispatch/{NORTH}.json").read_bytes())

    with room.paused(*(f"coordinator-{i}" for i in range(3))):
        page.goto(room.link("--gateway", "--area", NORTH))
        expect(page.get_by_role("alert")).to_contain_text("This plan sheds load")
        page.get_by_label("Period").fill(str(PERIODS - 1))
        demand, _, _, shed = (
            float("".join(text.split()[:-1]).replace("\N{MINUS SIGN}", "-"))
            for text in region(page, "Plan").locator("dd").all_inner_texts()
        )
        assert (demand, shed) == pytest.approx((demand_mw[-1] + 9000, plan["shed_mw"][-1]), abs=1)
        for name, unit in plan["thermal"].items():
            row = region(page, "Units").locator(f'tr:has(td:text-is("{name}")) td')
            assert number(row.nth(2)) == pytest.approx(unit["mw"][-1], abs=0.5)
        expect(page.get_by_role("status")).to_contain_text("cannot reach the coordinator")

    expect(page.get_by_role("status")).to_have_text("3 replicas in touch")
    serving = region(page, "Health").locator("header span").inner_text().split()[1]
    with room.paused(serving):
        expect(page.get_by_role("status")).to_have_text(f"{serving} down")
        version = room.run().json()["version"]
        expect(page.locator(".top")).to_contain_text(f"version {version}")
        expect(region(page, "Shortages")).to_contain_text("Load shed: none")


def test_an_own_solvers_plan_shows_no_generation_or_demand(room: Room, page: Page) -> None:
    def without_units(route: Route) -> None:
        reply = route.fetch().json()
        plan = json.loads(b64decode(reply["json"])) | {"thermal": {}, "renewable": {}}
        route.fulfill(json=reply | {"json": b64encode(json.dumps(plan).encode()).decode()})

    page.route("**/GetPlan", without_units)
    page.goto(room.link("--gateway", "--area", NORTH))
    figures = region(page, "Plan").locator("dd")
    expect(figures).to_contain_text(["not known", "not known", "MW", "MW"])
    page.unroute_all(behavior="ignoreErrors")
