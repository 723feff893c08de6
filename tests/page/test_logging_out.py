"""Logged out means no data, whatever the replicas or the browser's history do."""

from datetime import UTC, datetime, timedelta

import pytest
from playwright.sync_api import Page, expect

from tests.cluster.rig import NORTH
from tests.page.browser import IN_BROWSER, press, set_server_clock
from tests.page.room import Room, TimedRoom, ask
from tests.waiting import eventually

pytestmark = IN_BROWSER
OWN = "--gateway", "--area", NORTH


def expect_data(page: Page) -> None:
    expect(page.locator("tbody tr").first).to_be_visible()


def expect_no_data(page: Page) -> None:
    eventually(lambda: "You are not logged in" in page.evaluate("document.body?.innerText ?? ''"))
    assert page.evaluate("document.querySelector('main')") is None


def test_an_ended_login_leaves_nothing_on_the_screen(timed: Room, page: Page) -> None:
    link = timed.link()
    page.goto(link)
    expect_data(page)
    ask(link, "/login", method="DELETE")
    expect_no_data(page)

    link = timed.link()
    page.goto(link)
    expect_data(page)
    press(page, "Log out")
    expect_no_data(page)
    eventually(lambda: ask(link, "/login")[0] == 401)


@pytest.mark.parametrize("cached", [False, True])
@pytest.mark.parametrize(("first", "second"), [(OWN, ()), ((), OWN)])
def test_going_back_after_a_log_out_shows_no_earlier_page(
    timed: Room, page: Page, first: tuple[str, ...], second: tuple[str, ...], cached: bool
) -> None:
    link = timed.link(*first)
    page.goto(link)
    expect_data(page)
    if cached:  # A browser cannot be made to cache a page, so these are the cache's events.
        for event in ("pagehide", "pageshow"):
            page.evaluate(f"dispatchEvent(new PageTransitionEvent('{event}', {{persisted: true}}))")
            expect_no_data(page)
    else:
        page.goto(timed.link(*second))
        expect_data(page)
        press(page, "Log out")
        with page.expect_event("framenavigated"):
            page.evaluate("history.back()")
        assert page.url == link.partition("#")[0]
        expect_no_data(page)
    page.reload()
    expect_no_data(page)


@pytest.mark.parametrize(
    ("options", "node"), [(OWN, f"{NORTH}-gateway-0"), ((), "coordinator-0")], ids=["area", "room"]
)
def test_a_log_out_hides_the_data_at_once_and_ends_the_login_when_it_can(
    timed: TimedRoom, page: Page, options: tuple[str, ...], node: str
) -> None:
    link = timed.link(*options)
    second = page.context.new_page()
    for tab in (second, page):
        tab.goto(link)
        expect_data(tab)
    timed.kill(node)
    try:
        press(page, "Log out")
        expect_no_data(page)
        expect_no_data(second)
        expect(page.get_by_role("alert")).to_contain_text("No replica has confirmed the log-out")
    finally:
        timed.up()
    expect(page.get_by_role("alert")).to_have_count(0)
    assert ask(link, "/login")[0] == 401


def test_a_log_out_that_was_never_confirmed_is_finished_by_the_next_visit(
    timed: Room, page: Page
) -> None:
    link = timed.link(*OWN)
    page.goto(link)
    expect_data(page)
    page.route("**/login", lambda route: route.abort())
    press(page, "Log out")
    page.goto("about:blank")
    assert ask(link, "/login")[0] == 200
    page.unroute_all()
    page.goto(link)
    expect_no_data(page)
    eventually(lambda: ask(link, "/login")[0] == 401)


def test_a_login_expires_on_the_page_without_being_told(timed: Room, page: Page) -> None:
    page.goto(timed.link(*OWN))
    expect_data(page)
    set_server_clock(page, datetime.now(UTC) + timedelta(hours=13))
    expect_no_data(page)
