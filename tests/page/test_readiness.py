"""`status`, both pages and the metrics give one answer to "will the next runs work?"."""

import re
import time
from datetime import UTC, datetime, timedelta

import pytest
from playwright.sync_api import expect

from tests.cluster.rig import write_json
from tests.page.browser import IN_BROWSER, alarm, region
from tests.page.pair import OWN, area, grid, running_pair

pytestmark = IN_BROWSER
DAY_S = 86_400
OTHER = "--gateway", "--area", "b"
FILES = "grid.json", "areas/a.json", "areas/b.json"


@pytest.fixture
def pair(tmp_path):
    with running_pair(tmp_path) as room:
        yield room


def midnight():
    return datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0)


def health(page, link):
    page.goto(link)
    return page.get_by_role("status")


def test_a_file_that_begins_too_late_is_red_everywhere_and_explained_only_at_home(
    pair, page, tmp_path
):
    write_json(pair.study / "grid.json", grid() | {"start": "2090-01-01T00:00Z"})
    assert pair("load").status == 0
    pair.run().json()
    write_json(late := tmp_path / "late.json", area(coal=20) | {"start": "2090-01-02T00:00Z"})
    assert pair("revise", late, "--area", "a").status == 0
    assert "a run would be refused: areas/a.json: start" in pair("status").stdout

    expect(health(page, pair.link(*OWN))).to_have_text("The next run would be refused")
    expect(region(page, "Health")).to_contain_text("2090-01-02")
    expect(alarm(page, "OUTDATED")).not_to_contain_text("takes it into account")
    expect(health(page, pair.link())).to_have_text("The next run would be refused: a")
    expect(region(page, "Health").locator(".areas .bad")).to_have_text("a")
    page.get_by_role("button", name="Start a run…").click()
    page.get_by_role("dialog").get_by_role("button").last.click()
    expect(page.get_by_role("dialog")).to_contain_text("would be refused: the file of a")
    expect(region(page, "Health")).to_contain_text("the file of a does not cover")
    expect(region(page, "Health")).not_to_contain_text("2090-01-02")
    expect(health(page, pair.link(*OTHER))).to_have_text("The next run would be declined")
    expect(region(page, "Health")).not_to_contain_text("file")
    assert "do not cover" in pair.run().stderr

    write_json(late, area(coal=20))
    assert pair("revise", late, "--area", "a").status == 0
    expect(page.get_by_role("status")).to_have_text("Runs are refused")
    pair.run().json()
    expect(page.get_by_role("status")).to_contain_text("in touch")


def test_an_area_sees_that_another_has_no_worker(pair, page):
    expect(health(page, pair.link(*OWN))).to_contain_text("in touch")
    with pair.paused("b-worker-0"):
        expect(page.get_by_role("status")).to_have_text("The next run would be held up")
        expect(region(page, "Health")).to_contain_text("b cannot answer a run")
    expect(page.get_by_role("status")).to_contain_text("in touch")


def test_a_cancelled_run_raises_no_alarm_in_an_area(pair, page):
    page.goto(pair.link())
    with pair.paused("b-worker-0"):
        running = pair.start_run()
        run = page.locator(".live").get_attribute("data-run")
        assert pair("cancel", run).status in (0, 3)
        running.wait()
    expect(health(page, pair.link(*OWN))).to_contain_text("in touch")
    page.wait_for_timeout(3000)  # for the gateway's own record of the run
    expect(page.get_by_role("status")).to_contain_text("in touch")
    expect(alarm(page, "REFUSED")).to_have_count(0)


def test_a_cap_that_has_been_reached_is_red_before_a_run_is_declined(pair, page):
    assert pair("what-ifs", "--unpublished", "--most", 1, "--per", "1h", "--area", "a").status == 0
    write_json(bad := pair.study / "short.json", area(oil=90) | {"demand": [900] * 4})
    assert pair("revise", bad, "--area", "b").status == 0
    assert pair.run().status == 3
    for link in pair.link(), pair.link(*OWN):
        expect(health(page, link)).to_contain_text("The next run would be declined")
    assert pair("status").status == 4
    assert "--unpublished" in pair.run().json(3)["reason"]


def test_a_tie_that_cannot_ramp_into_the_next_periods_limit_is_red_and_named(tmp_path, page):
    """The study is live, so the next run keeps the periods that have begun."""
    if (left_s := -time.time() % DAY_S) < 120:
        time.sleep(left_s)
    times = {"start": midnight().isoformat(), "period_minutes": 1440}

    def write(study, limit_mw=50):
        limits = {"limit_mw": [50, *[limit_mw] * 3], "ramp_mw": 5, "flow_t0_mw": 50}
        write_json(study / "grid.json", grid(**limits) | times)
        for name, cost in ("a", 20), ("b", 90):
            write_json(study / f"areas/{name}.json", area(coal=cost) | {"start": times["start"]})

    with running_pair(tmp_path, write=write) as pair:
        write(pair.study, 10)
        assert pair("load").status == 0
        reason = "one would have to move by 40.00 MW into period 1, and its ramp_mw is 5"
        assert reason in pair("status", "--json").json(4)["obstacles"][0]
        expect(health(page, pair.link())).to_have_text("The next run would be rejected")
        expect(region(page, "Health")).to_contain_text(reason)
        assert reason in pair.run().json(3)["reason"]


def test_a_horizon_that_has_ended_is_not_green(tmp_path, page):
    if (left_s := -time.time() % DAY_S) < 120:  # A version made after its end is a replay.
        time.sleep(left_s)
    dated = {"start": (midnight() - timedelta(days=3)).isoformat()}

    def write(study):
        write_json(study / "grid.json", grid() | dated | {"period_minutes": 1440})
        for name in "ab":
            write_json(study / f"areas/{name}.json", area(coal=20) | dated)

    with running_pair(tmp_path, write=write) as pair:
        assert "every period of the latest version has begun" in pair("status").stdout
        for link in pair.link(), pair.link(*OWN):
            expect(health(page, link)).to_have_text("The horizon has ended")
        assert pair.run().status == 2


@pytest.mark.parametrize("lacking", ["areas/a.json", "grid.json"])
def test_the_day_ahead_slot_is_foreseen_to_lack_data(tmp_path, page, lacking):
    """The files have the horizon's two days. The next slot, some hours away, needs a third."""
    closes, days_ago = ("09:00", 1) if datetime.now(UTC).hour < 6 else ("03:00", 0)
    dated = {"start": (midnight() - timedelta(days=days_ago)).isoformat()}

    def write(study, days):
        """Only the file under test runs out."""
        periods = {name: 2 * (days if name == lacking else 5) for name in FILES}
        limits = {"limit_mw": [50] * periods["grid.json"], "reverse_limit_mw": 50}
        write_json(study / "grid.json", grid(**limits) | dated | {"period_minutes": 720})
        for name, cost in ("areas/a.json", 20), ("areas/b.json", 90):
            series = {"demand": [200] * periods[name], "reserves": [0] * periods[name]}
            write_json(
                study / name, area(coal=cost) | dated | series | {"time_periods": periods[name]}
            )

    with running_pair(tmp_path, write=lambda study: write(study, 2)) as pair:
        assert pair("timetable", "--day-ahead", closes).status == 0
        [warning] = pair("status", "--json").json()["warnings"]
        assert re.match(f"the day-ahead run of .* would be refused: {lacking}", warning)
        for link in pair.link(), pair.link(*OWN):
            expect(health(page, link)).to_contain_text("The day-ahead run of")
        write(pair.study, 5)
        assert pair("load").status == 0
        assert pair("status", "--json").json()["warnings"] == []
        expect(page.get_by_role("status")).to_contain_text("in touch")
