"""Only the server's clock counts, a chosen period is an instant, and every time has its day."""

import json
import re
from base64 import b64decode, b64encode
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from playwright.sync_api import Page, expect

from tests.cluster.rig import NORTH, PERIODS
from tests.page.browser import IN_BROWSER, alarm, amend, moment, press, region, set_server_clock
from tests.page.room import TimedRoom

pytestmark = IN_BROWSER
OWN = "--gateway", "--area", NORTH
BOTH_PAGES = pytest.mark.parametrize("options", [(), OWN], ids=["room", "area"])


def visit(room: TimedRoom, page: Page, period: float, *options: str) -> None:
    set_server_clock(page, room.time(period))
    page.goto(room.link("--for", "168h", *options))


@BOTH_PAGES
def test_the_browsers_clock_counts_for_nothing(
    timed: TimedRoom, page: Page, options: tuple[str, ...]
) -> None:
    page.clock.set_system_time(datetime.now(UTC) + timedelta(hours=7))
    page.goto(timed.link(*options))
    for hours in (0, -7):
        expect(page.locator(".when .muted").last).to_contain_text("now")
        period = int(page.get_by_label("Period").input_value())
        slack = timedelta(minutes=1)
        assert timed.time(period) <= datetime.now(UTC) < timed.time(period + 1) + slack
        page.clock.set_system_time(datetime.now(UTC) + timedelta(hours=hours))
    page.route("**/tieline.v1.*/*", lambda route: route.abort())
    page.clock.set_system_time(datetime.now(UTC) - timedelta(days=1))
    expect(alarm(page, "STALE")).to_be_visible()


@BOTH_PAGES
@pytest.mark.parametrize(
    ("period", "bound", "words"), [(PERIODS + 1, PERIODS, "ended"), (-1, 0, "begins")]
)
def test_a_version_that_does_not_cover_the_present_says_so(
    timed: TimedRoom, page: Page, options: tuple[str, ...], period: int, bound: int, words: str
) -> None:
    visit(timed, page, period, *options)
    expect(alarm(page, "NO PLAN")).to_contain_text(f"does not cover the present hour. It {words}")
    expect(alarm(page, "NO PLAN")).to_contain_text(moment(timed.time(bound)))
    expect(page).to_have_title("NO PLAN · Tieline")
    expect(page.locator("body")).not_to_contain_text("in force")
    set_server_clock(page, timed.time(2))
    expect(alarm(page, "NO PLAN")).to_have_count(0)


def test_shedding_is_named_by_its_days_from_the_next_hour_on(timed: TimedRoom, page: Page) -> None:
    def shedding(reply: Any) -> Any:
        plan = json.loads(b64decode(reply["json"])) | {"shed_mw": [5, 0, 0, 0.3, 0, 0, 0, 90]}
        return reply | {"json": b64encode(json.dumps(plan).encode()).decode()}

    amend(page, "GetPlan", shedding)
    visit(timed, page, 2.5, *OWN)
    past, first, worst = (moment(timed.time(t)).pattern for t in (0, 3, 7))
    expect(alarm(page, "SHED")).to_contain_text(re.compile(f"sheds load in {first}.* and {worst}"))
    expect(region(page, "Shortages")).to_contain_text(re.compile(f"Earlier: {past}"))
    set_server_clock(page, timed.time(PERIODS))
    expect(alarm(page, "SHED")).to_have_count(0)


def test_every_time_in_the_control_room_has_its_day(timed: TimedRoom, page: Page) -> None:
    page.goto(timed.link())
    day = re.compile(r"\w{3},? \d+ \w{3}")
    for place in (".top time", ".top span:has(b)", ".when strong", ".history .day"):
        expect(page.locator(place).first).to_contain_text(day)
    expect(page.locator(".bars span").first).to_have_text(f"{timed.start:%a %H:%M}")


def test_a_run_that_plans_the_past_again_says_so_before_it_is_confirmed(
    timed: TimedRoom, page: Page
) -> None:
    warning = page.get_by_role("dialog").get_by_role("alert")
    visit(timed, page, 2.5)
    expect(region(page, "Schedule")).to_contain_text("in force")
    press(page, "Start a run…")
    page.get_by_label("First period to plan").select_option("1")
    press(page, "Review")
    expect(warning).to_contain_text(moment(timed.time(1)))
    expect(warning).to_contain_text("What was published for it will be replaced")

    press(page, "Back")
    page.get_by_label("First period to plan").select_option("3")
    press(page, "Review")
    expect(page.get_by_role("button", name="Start and publish")).to_be_visible()
    expect(warning).to_have_count(0)
    set_server_clock(page, timed.time(3.1))  # The dialog has stood open.
    expect(warning).to_contain_text(moment(timed.time(3)))

    press(page, "Back")
    page.get_by_label("First period to plan").select_option("0")
    page.get_by_label("Deadline in minutes").fill("600")
    press(page, "Review")
    expect(warning).to_contain_text(re.compile(f"done by {moment(timed.time(4)).pattern}"))


def test_an_outage_that_is_over_already_is_not_taken(timed: TimedRoom, page: Page) -> None:
    visit(timed, page, 2.5)
    press(page, "Take a tie out…")
    page.get_by_label("Out from").select_option("0")
    page.get_by_label("Back at").select_option("2")
    press(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text("over already")


@pytest.mark.in_order
def test_a_what_if_says_what_else_it_changes(timed: TimedRoom, page: Page) -> None:
    version = timed.run("--scenario", "cold-snap").json()["version"]
    page.goto(timed.link())
    expect(region(page, "Schedule")).to_contain_text(f"Version {version}")
    press(page, "What-if…")
    press(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text("drops the scenario cold-snap")
    expect(page.get_by_role("dialog")).not_to_contain_text("again")
    page.keyboard.press("Escape")
    press(page, "What-if…")
    page.get_by_label("First period to plan").select_option("1")
    press(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text(moment(timed.time(1)))
    press(page, "Start the what-if")
    region(page, "History").get_by_role("button", name="What-if").click()
    note = region(page, "Schedule").locator(".note")
    expect(note).to_contain_text(f"Unlike version {version}, the what-if drops the scenario cold")
    expect(note).to_contain_text(re.compile(f"plans {moment(timed.time(1)).pattern}.* again"))


@pytest.mark.in_order
def test_a_chosen_period_keeps_its_time_when_the_horizon_rolls(
    timed: TimedRoom, page: Page
) -> None:
    tabs = [page, page.context.new_page(), page.context.new_page()]
    for tab, options, period in zip(tabs, [(), OWN, ()], "550", strict=True):
        tab.goto(timed.link(*options))
        tab.get_by_label("Period").fill(period)
    version = timed.run("--start", timed.time(2).isoformat()).json()["version"]
    for tab in tabs:
        expect(tab.locator(".top")).to_contain_text(f"ersion {version}")
    for tab in tabs[:2]:
        expect(tab.locator(".when strong")).to_contain_text(moment(timed.time(5)))
    gone = re.compile(f"{moment(timed.start).pattern} is not in this schedule")
    expect(tabs[2].locator(".when")).to_contain_text(gone)
