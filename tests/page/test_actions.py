"""What a dispatcher does from the page, in a real browser."""

import json
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from playwright.sync_api import Page, Route, expect

from tests.cluster.rig import BASIN, NORTH
from tests.page.browser import IN_BROWSER, cells, press, region
from tests.page.room import Room

pytestmark = IN_BROWSER


def runs(room: Room) -> list[dict[str, Any]]:
    listed: list[dict[str, Any]] = room("runs", "--json", "--limit", 1000).json()["runs"]
    return listed


def test_a_what_if_starts_once_however_often_it_is_sent_and_is_cancelled(
    room: Room, page: Page
) -> None:
    def lose_the_answer(route: Route) -> None:
        route.fetch()
        route.abort()

    before = len(runs(room))
    page.goto(room.links()[0])
    press(page, "What-if…")
    page.get_by_label("Scenario").select_option("cold-snap")
    page.get_by_role("button", name="Review").dblclick()
    expect(page.get_by_role("dialog")).to_contain_text("It uses the scenario cold-snap")
    page.get_by_role("button", name="Start the what-if").dispatch_event("click", {"detail": 2})
    assert len(runs(room)) == before

    with room.paused(f"{BASIN}-worker-0"):
        page.route("**/SubmitRun", lose_the_answer)
        press(page, "Start the what-if")
        expect(page.get_by_role("dialog")).to_contain_text("may or may not have been done")
        page.unroute_all()
        page.get_by_role("button", name="Start the what-if").dblclick()
        press(page, "Cancel…")
        press(page, "Cancel the run")
        expect(region(page, "Runs")).to_contain_text("The run was cancelled by dispatcher.")
    run, *others = runs(room)
    assert len(others) == before
    assert (run["scenario"], run["what_if"]) == ("cold-snap", True)
    assert run["submitted_by"] == run["cancelled_by"] == "dispatcher dispatcher"


def test_a_run_that_is_rejected_is_not_started_by_an_earlier_try(room: Room, page: Page) -> None:
    sent: list[Any] = []

    def answer(route: Route) -> None:
        sent.append(route.request.post_data_json)
        if not rejecting:
            route.abort()
        else:
            route.fulfill(status=429, json={"message": "there is no room"})

    rejecting = False
    page.goto(room.links()[0])
    page.route("**/SubmitRun", answer)
    press(page, "What-if…")
    press(page, "Review")
    press(page, "Start the what-if")
    expect(page.get_by_role("dialog")).to_contain_text("may or may not have been done")
    rejecting = True
    press(page, "Start the what-if")
    expect(page.get_by_role("dialog")).to_contain_text("no room")
    # A rejection holds for the copies of its id, so only a try after one may have another.
    assert all(each == sent[0] for each in sent)
    with page.expect_request("**/SubmitRun") as again:
        press(page, "Start the what-if")
    assert sent[0]["id"] not in str(again.value.post_data)


@pytest.mark.parametrize(("kind", "booked"), [("trip", False), ("booked", True)])
def test_an_outage_says_whether_it_is_a_trip(
    room: Room, page: Page, kind: str, booked: bool
) -> None:
    page.route("**/ChangeTieOutages", lambda route: route.fulfill(json={}))
    page.goto(room.links()[0])
    press(page, "Take a tie out…")
    page.get_by_label("Out from").select_option("4")
    page.get_by_label("Kind").select_option(kind)
    press(page, "Review")
    with page.expect_request("**/ChangeTieOutages") as sent:
        press(page, "Take it out")
    assert json.loads(str(sent.value.post_data))["add"][0]["booked"] is booked
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize(
    ("since", "until", "booked"), [(1, 0, False), (2, 0, False), (3, 0, True), (1, 4, None)]
)
def test_unless_told_an_outage_is_a_trip_if_it_begins_within_two_periods_and_has_no_end(
    room: Room, page: Page, since: int, until: int, booked: bool | None
) -> None:
    start = datetime.now(UTC) - timedelta(hours=12)

    def with_times(route: Route) -> None:
        detail = route.fetch().json()
        detail["grid"] |= {"start": start.isoformat(), "periodMinutes": 1440}
        route.fulfill(json=detail)

    page.route("**/GetDetail", with_times)
    page.route("**/ChangeTieOutages", lambda route: route.fulfill(json={}))
    page.goto(room.links()[0])
    press(page, "Take a tie out…")
    page.get_by_label("Out from").select_option(str(since))
    page.get_by_label("Back at").select_option(str(until))
    press(page, "Review")
    with page.expect_request("**/ChangeTieOutages") as sent:
        press(page, "Take it out")
    assert json.loads(str(sent.value.post_data))["add"][0].get("booked") is booked
    page.unroute_all(behavior="ignoreErrors")


def test_a_tie_is_taken_out_for_the_next_run_and_put_back(room: Room, page: Page) -> None:
    tie, version = max(room.ties()), room.schedule()["version"]
    page.goto(room.links()[0])
    press(page, "Take a tie out…")
    page.get_by_role("dialog").get_by_label("Tie").select_option(tie)
    page.get_by_label("Out from").select_option("4")
    page.get_by_label("Back at").select_option("2")
    press(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text("must be back after it goes out")
    page.get_by_label("Back at").select_option("6")
    press(page, "Review")
    press(page, "Take it out")
    expect(region(page, "Tie outages")).to_contain_text(f"{tie} from period 4 until period 6")

    press(page, "Start a run…")
    press(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text(f"replaces version {version}")
    press(page, "Start and publish")
    expect(region(page, "Schedule")).to_contain_text(f"Version {version + 1} in force")
    assert room.schedule()["flows"][tie][4:6] == [0, 0]

    press(page, "Put back…")
    with page.expect_request("**/ChangeTieOutages") as sent:
        press(page, "Put it back")
    assert '"ticket":{"mark":' in str(sent.value.post_data)
    expect(region(page, "Tie outages")).not_to_contain_text(tie)
    removed, added = room("audit").stdout.splitlines()[:2]
    assert all(words in added for words in ("dispatcher dispatcher", f"added the outage of {tie}"))
    assert f"removed the outage of {tie}" in removed


def test_an_area_is_held_from_the_page_and_both_pages_say_so(room: Room, page: Page) -> None:
    room.run().json()
    page.goto(room.links()[0])
    with room.paused(f"{BASIN}-worker-0"):
        press(page, "Start a run…")
        page.get_by_label("Go on around an area").check()
        page.get_by_label("First period to plan").select_option("2")
        press(page, "Review")
        press(page, "Start and publish")
        expect(page.locator(".area.held")).to_have_attribute("data-area", BASIN)
    expect(region(page, "Schedule")).to_contain_text("no gap bound")
    expect(region(page, "Runs")).to_contain_text(f"because {BASIN} was held")
    page.goto(room.link("--gateway", "--area", BASIN))
    expect(page).to_have_title("HELD · Tieline")
    expect(region(page, "Units")).to_be_visible()


def test_no_run_is_offered_before_the_latest_version_is_known(room: Room, page: Page) -> None:
    room.run().json()
    page.route("**/GetDetail", lambda route: route.abort())
    page.goto(room.links()[0])
    expect(region(page, "Runs")).to_be_visible()
    expect(page.get_by_role("button", name="Start a run…")).to_have_count(0)
    page.unroute("**/GetDetail")
    press(page, "Start a run…")
    assert page.get_by_label("First period to plan").locator("option").count() > 1


def test_a_login_that_cannot_act_is_offered_no_action(room: Room, page: Page) -> None:
    for link in (room.link("--read-only"), room.links(NORTH)[0]):
        page.goto("about:blank")
        page.goto(link)
        expect(page.get_by_role("status")).to_contain_text("in touch")
        expect(page.get_by_role("button", name="Trace")).to_be_visible()
        expect(page.get_by_role("button", name="…")).to_have_count(0)


def test_cancelling_a_run_here_raises_no_alarm_here(room: Room, page: Page) -> None:
    page.goto(room.links()[0])
    page.get_by_role("button", name="Trace").wait_for()
    with room.paused(f"{BASIN}-worker-0"):
        running = room.start_run()
        press(page, "Cancel…")
        press(page, "Cancel the run")
        running.wait()
    expect(region(page, "History").get_by_role("button").first).to_contain_text("Cancelled")
    expect(page.locator(".alarm.standing")).to_have_count(0)


def test_a_colleagues_change_is_explained_in_plain_words(room: Room, page: Page) -> None:
    charted, other = max(room.ties()), min(room.ties())
    page.goto(room.links()[0])
    cells(page, charted).first.click()
    press(page, "Take a tie out…")
    press(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text(f"{charted} will be out of service")
    assert room("outage", other).status == 0
    press(page, "Take it out")
    expect(page.get_by_role("dialog")).to_contain_text("Somebody has just changed the grid")
    assert room("outage", other, "--over").status == 0
