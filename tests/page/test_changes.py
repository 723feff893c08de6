"""A version that no longer matches the outages or the files says so while that is true."""

import json
import re
from pathlib import Path

from playwright.sync_api import Page, expect

from tests.cluster.rig import BASIN, NORTH, PERIODS, write_json
from tests.page.browser import IN_BROWSER, alarm, amend, cells, moment, press, region
from tests.page.room import TimedRoom, read

pytestmark = IN_BROWSER
OWN = "--gateway", "--area", NORTH
LAST = PERIODS - 1


def busiest_tie(room: TimedRoom) -> str:
    flows: dict[str, list[float]] = room.schedule()["flows"]
    return max(flows, key=lambda tie: abs(flows[tie][LAST]))


def begin_shift(room: TimedRoom, page: Page) -> None:
    """Other tests' refusals are news for twelve hours, unless they are acknowledged."""
    page.goto(link := room.link())
    if read(link, "GetOverview").get("refusals"):
        press(page, "Acknowledge")


def test_a_tie_that_is_out_but_still_used_is_marked_until_a_run_avoids_it(
    timed: TimedRoom, page: Page
) -> None:
    tie = busiest_tie(timed)
    begin_shift(timed, page)
    page.get_by_label("Period").fill(str(LAST))
    assert timed("outage", tie, "--from", LAST).status == 0
    expect(alarm(page, "OUTAGE")).to_contain_text(f"still uses {tie}, which is out of service")
    expect(alarm(page, "OUTAGE")).to_contain_text(moment(timed.time(LAST)))
    expect(page.locator(".tie.breach")).to_have_attribute("data-tie", tie)
    expect(cells(page, tie).nth(3)).to_contain_text("now out")
    page.get_by_label("Period").fill(str(LAST - 1))
    expect(page.locator(".tie.breach")).to_have_count(0)

    timed.run().json()
    expect(page.locator(".alarm")).to_have_count(0)
    assert timed("outage", tie, "--over", "--from", LAST).status == 0
    expect(alarm(page, "OUTDATED")).to_contain_text(f"planned before a change to {tie}")
    timed.run().json()
    expect(page.locator(".alarm")).to_have_count(0)


def test_a_limit_that_was_lowered_is_marked_until_it_is_raised_again(
    timed: TimedRoom, page: Page
) -> None:
    tie, path = busiest_tie(timed), timed.study / "grid.json"
    original, grid = (json.loads(path.read_bytes()) for _ in range(2))
    grid["ties"][tie] |= {"limit_mw": 1, "reverse_limit_mw": 1}
    begin_shift(timed, page)
    write_json(path, grid)
    assert timed("load").status == 0
    expect(alarm(page, "LIMIT")).to_contain_text(f"is over the present limit of {tie}")
    write_json(path, original)
    assert timed("load").status == 0
    expect(page.locator(".alarm")).to_have_count(0)


def test_an_area_is_told_that_its_plan_predates_an_outage_and_that_runs_are_refused(
    timed: TimedRoom, page: Page
) -> None:
    out = timed.new_result()
    timed.run("--out", out).json()
    units = json.loads((out / f"dispatch/{NORTH}.json").read_bytes())["thermal"]
    _, unit = min((each["mw"][LAST], name) for name, each in units.items() if each["on"][LAST])
    page.goto(timed.link(*OWN))
    page.get_by_label("Period").fill(str(LAST))
    expect(page.get_by_role("status")).to_contain_text("in touch")
    with timed.paused(f"{BASIN}-gateway-0"):
        assert timed("outage", unit, "--area", NORTH, "--from", LAST).status == 0
        assert [timed.run(deadline=2).status for _ in range(2)] == [3, 3]
        expect(alarm(page, "REFUSED")).to_contain_text("The last 2 runs were refused")
    expect(page.get_by_role("status")).to_have_text("Runs are refused")
    expect(alarm(page, "OUTAGE")).to_contain_text(f"still runs {unit}, which is out of service")
    expect(alarm(page, "OUTDATED")).to_be_visible()
    expect(region(page, "Units").locator("tbody tr").first).to_contain_text("but out of service")
    expect(page.locator("body")).not_to_contain_text(f"{BASIN} not")

    assert timed("outage", unit, "--area", NORTH, "--over", "--from", LAST).status == 0
    expect(alarm(page, "OUTAGE")).to_have_count(0)
    timed.run().json()
    expect(page.locator(".alarm")).to_have_count(0)
    expect(page.get_by_role("status")).to_contain_text("in touch")


def test_an_area_is_told_why_its_own_file_had_a_run_refused(
    timed: TimedRoom, page: Page, tmp_path: Path
) -> None:
    original = timed.study / f"areas/{NORTH}.json"
    early = json.loads(original.read_bytes()) | {"start": timed.time(-1).isoformat()}
    write_json(path := tmp_path / original.name, early)
    assert timed("revise", path, "--area", NORTH).status == 0
    assert timed.run().status == 2
    page.goto(timed.link(*OWN))
    expect(alarm(page, "REFUSED")).to_contain_text(re.compile("Your area reported: .*not cover"))
    assert timed("revise", original, "--area", NORTH).status == 0
    timed.run().json()


def test_after_a_restore_it_is_the_backup_that_may_be_out_of_date(
    timed: TimedRoom, page: Page
) -> None:
    amend(page, "GetOverview", lambda overview: overview | {"filesUnconfirmed": True})
    amend(page, "GetChanges", lambda changes: changes | {"ties": [{"name": "spur"}]})
    page.goto(timed.link())
    expect(alarm(page, "RESTORED")).to_contain_text("outages and revisions since the backup")
    expect(alarm(page, "OUTDATED")).to_contain_text("The backup differs from version")


def test_one_tie_that_is_out_is_not_taken_for_its_whole_border(
    timed: TimedRoom, page: Page
) -> None:
    def with_twin(detail):
        ties = detail["grid"]["ties"]
        ties.append(ties[0] | {"name": "twin"})
        detail["flows"].append({"tie": "twin", "mw": [5] * PERIODS})
        return detail

    out = {"name": "twin", "limitMw": [0] * PERIODS, "reverseLimitMw": [0] * PERIODS}
    amend(page, "GetDetail", with_twin)
    amend(page, "GetChanges", lambda changes: changes | {"ties": [out]})
    page.goto(timed.link())
    expect(page.locator(".label .price", has_text="now out")).to_contain_text(re.compile(r"^1 of "))


def test_a_what_if_says_that_it_planned_the_past_although_a_version_came_after_it(
    timed: TimedRoom, page: Page
) -> None:
    timed.run("--what-if", "--from-period", 0).json()
    version = timed.run("--from-period", LAST).json()["version"]
    page.goto(timed.link())
    region(page, "History").get_by_text("What-if").first.click()
    page.get_by_label("Compare with").select_option(f"version/{version}")
    expect(page.locator("main")).to_contain_text(f"Unlike version {version}, the what-if plans")
    timed.run().json()


def test_an_area_is_told_that_its_plan_predates_a_forecast(
    timed: TimedRoom, page: Page, tmp_path: Path
) -> None:
    demand_mw = json.loads((timed.study / f"areas/{NORTH}.json").read_bytes())["demand"]
    write_json(tmp_path / "forecast.json", {"demand": [*demand_mw[:-1], demand_mw[-1] + 1]})
    page.goto(timed.link(*OWN))
    assert timed("revise", tmp_path / "forecast.json", "--patch", "--area", NORTH).status == 0
    expect(alarm(page, "OUTDATED")).to_contain_text("before the last change to your files")
    timed.run("--what-if").json()
    page.reload()
    expect(page).to_have_title("OUTDATED · Tieline")
    timed.run().json()
    expect(page.locator(".alarm")).to_have_count(0)


def test_a_page_that_cannot_check_for_changes_says_so(timed: TimedRoom, page: Page) -> None:
    page.clock.install()
    page.route("**/GetChanges", lambda route: route.abort())
    page.goto(timed.link())
    expect(region(page, "Ties")).to_be_visible()
    page.clock.fast_forward(30_000)
    expect(alarm(page, "UNCHECKED")).to_be_visible()
