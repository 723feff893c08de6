"""The dispatcher's page with 60 areas and 192 periods."""

import re

import pytest
from playwright.sync_api import expect

from tests.page.browser import IN_BROWSER, cells, number, region
from tests.page.continent import (
    AREAS,
    BRIEF_PERIOD,
    BRIEFLY_CHANGED,
    STEADILY_CHANGED,
    TIES,
    enlarge,
)

pytestmark = IN_BROWSER

AREA = "dunmere-4"


def test_changes_are_ranked_over_the_horizon_whatever_period_is_shown(room, page):
    enlarge(page)
    page.goto(room.link())
    page.get_by_label("Compare with").select_option("version/1")
    expect(region(page, "Ties")).to_contain_text("MWh moved")
    page.get_by_label("Go to").select_option("3")
    rows = region(page, "Ties").locator("tbody tr")
    for place, tie in enumerate([BRIEFLY_CHANGED, STEADILY_CHANGED]):
        expect(rows.nth(place)).to_have_attribute("data-tie", tie)
    assert number(cells(page, BRIEFLY_CHANGED).nth(3)) == 0
    assert number(cells(page, STEADILY_CHANGED).last) == 40 * 191 / 4
    cells(page, BRIEFLY_CHANGED).nth(6).get_by_role("button").click()
    expect(page.get_by_label("Period")).to_have_value(str(BRIEF_PERIOD))
    assert abs(number(cells(page, BRIEFLY_CHANGED).nth(3))) == 900


def test_an_area_is_found_and_chosen_with_the_keyboard(room, page):
    enlarge(page)
    page.goto(room.link())
    rows, own = region(page, "Ties").locator("tbody tr"), sum(AREA in e for e in TIES.values())
    expect(rows).to_have_count(150)
    page.get_by_label("Search").fill(AREA.upper())
    expect(rows).to_have_count(own)
    expect(page.locator("g.area.found")).to_have_attribute("data-area", AREA)
    expect(region(page, "Health").locator(".areas li")).to_have_text([AREA])
    expect(region(page, "Shared limits").locator("tbody tr")).to_have_count(20)
    page.keyboard.press("Enter")
    expect(region(page, "Ties")).to_contain_text(f"Ties of {AREA}")
    expect(page.get_by_label("Search")).to_have_value("")
    page.locator("g.area.chosen").press("Enter")
    expect(rows).to_have_count(150)
    page.get_by_label("Search").fill("<b>(")
    expect(page.get_by_text("No tie matches the search.")).to_be_visible()


@pytest.mark.parametrize(("width", "height"), [(1280, 880), (1920, 1080)])
def test_no_name_on_the_map_hides_another(room, page, width, height):
    enlarge(page)
    page.set_viewport_size({"width": width, "height": height})
    page.goto(room.link())
    expect(names := page.locator("g.area rect")).to_have_count(60)
    overlaps = """names => names.map(name => name.getBoundingClientRect()).flatMap((a, i, all) =>
        all.slice(0, i).filter(b =>
            a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom)).length"""
    assert names.evaluate_all(overlaps) == 0
    assert page.evaluate("document.documentElement.scrollWidth") == width


def test_the_votes_that_matter_are_named_and_the_rest_are_counted(room, page):
    version = room.schedule()["version"]

    def vote(left, **more):
        return {
            "standingVote": {"lastVersion": version + left, "until": "2090-01-02T00:00:00Z", **more}
        }

    away = {"state": "STATE_ABSENT"}
    health = {area: vote(90 + n) for n, area in enumerate(AREAS[:5])}
    health[AREA] = away | vote(7) | {"absent": True}
    health["isenvale-1"] = away | vote(7, revoked=True)
    health["isenvale-2"] = away | vote(7, until="2020-01-01T00:00:00Z")
    enlarge(page, health)
    page.goto(room.link())
    for text in (
        f"{AREA} is absent from version {version}. Its standing vote lasts for 7 more versions",
        "isenvale-1: Its standing vote is revoked",
        "isenvale-2: Its standing vote has run out",
        re.compile(r"5 areas have a standing vote .* 90 more versions, .* 2 Jan 2090 00:00 UTC"),
        "57 of 60 areas are well",
    ):
        expect(region(page, "Health")).to_contain_text(text)
