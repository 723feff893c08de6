"""The pages raise the alarms that the manual lists, and agree with each other and the commands."""

import json
import re
import shutil
import subprocess

import pytest
from playwright.sync_api import expect
from tieline.operations.cluster import Cluster
from tieline.operations.programs import program

from tests.cluster.rig import tieline, write_json
from tests.page.browser import IN_BROWSER, alarm, amend, cells, press, region
from tests.page.pair import OWN, PERIODS, grid, running_pair
from tests.privacy import nodes

pytestmark = IN_BROWSER


@pytest.fixture
def pair(tmp_path):
    with running_pair(tmp_path) as room:
        yield room


def load_as_dispatcher(room, document):
    write_json(room.study / "grid.json", document)
    keys = Cluster.open(room.folder).organisation(None)
    done = tieline("load", room.study, "--dir", keys)
    assert done.status == 0, done


def own_tie(page, name):
    return region(page, "Ties").locator("tbody tr", has_text=name).locator("td")


def open_own_page(room, page):
    with page.expect_response("**/GetChanges"):
        page.goto(room.link(*OWN))
    region(page, "Ties").wait_for()


def test_a_restored_gateway_is_an_alarm_on_both_pages(pair, page, tmp_path):
    [replica] = Cluster.open(pair.folder).replicas("a")
    nodes.back_up(replica, backup := tmp_path / "backup")
    pair.run().json()
    nodes.stop(replica)
    shutil.rmtree(replica.data_dir)
    subprocess.run([program("tielined"), "restore", replica.config, backup], check=True)
    pair.up()
    page.goto(pair.link(*OWN))
    expect(region(page, "Plan")).to_contain_text("no longer has this version")
    assert pair("outage", "coal", "--area", "a", "--from", 0).status == 0
    expect(alarm(page, "RESTORED")).to_contain_text("Your gateway was restored")
    expect(alarm(page, "UNCHECKED")).to_contain_text("It may still run coal")
    page.goto(pair.link())
    expect(alarm(page, "RESTORED")).to_contain_text("The gateway of a was restored")
    expect(page).to_have_title("RESTORED · Tieline")
    assert pair("confirm").status == 0
    pair.run().json()
    expect(page.locator(".alarm")).to_have_count(0)
    open_own_page(pair, page)
    expect(page.locator(".alarm")).to_have_count(0)


def test_a_pypsa_generator_that_trips_is_an_outage_only_if_it_runs(page, tmp_path):
    network = {
        "solver": "pypsa",
        "snapshot_hours": 1,
        "tie_bus": {"one": "x", "two": "x"},
        "buses": {"x": {}},
        "loads": {"town": {"bus": "x", "p_set": [200] * PERIODS}},
        "generators": {
            "coal": {"bus": "x", "p_nom": 400, "marginal_cost": 20, "committable": True},
            "wind": {"bus": "x", "p_nom": 30, "marginal_cost": 1},
            "peak": {"bus": "x", "p_nom": 400, "marginal_cost": 300},
            "spare": {"bus": "x", "p_nom": 400, "marginal_cost": 400},
        },
    }
    with running_pair(tmp_path, network) as room:
        for name, period in ("peak", 0), ("coal", 1), ("wind", 3):
            assert room("outage", name, "--area", "a", "--from", period).status == 0
        page.goto(room.link(*OWN))
        expect(alarm(page, "OUTAGE")).to_contain_text("still runs coal")
        expect(alarm(page, "OUTAGE")).to_contain_text("wind (up to 30 MW in period 3)")
        expect(alarm(page, "OUTAGE")).not_to_contain_text("peak")
        room.run().json()
        expect(page.locator(".alarm")).to_have_count(0)


def test_a_shared_limit_that_changes_is_marked_until_the_next_run(pair, page):
    load_as_dispatcher(pair, grid(shared_mw=120))
    page.goto(pair.link())
    expect(alarm(page, "OUTDATED")).to_contain_text("before a change to border")
    load_as_dispatcher(pair, grid(shared_mw=60))
    page.reload()
    expect(alarm(page, "LIMIT")).to_contain_text("over the present limit of border")
    expect(region(page, "Shared limits").locator("td").nth(2)).to_have_text("60")
    pair.run("--from-period", 1).json()
    with page.expect_response("**/GetChanges"):
        page.reload()
    expect(page.locator(".top")).to_contain_text("Version 2")
    expect(page.locator(".alarm")).to_have_count(0)


@pytest.mark.parametrize(
    ("word", "name", "limited"),
    [
        ("LIMIT", "one", lambda mw: grid(limit_mw=[10, mw, mw, mw])),
        ("OUTAGE", "one", lambda mw: grid(limit_mw=[0, mw, mw, mw], reverse_limit_mw=0)),
        ("LIMIT", "border", lambda mw: grid(shared_mw=[10, mw, mw, mw])),
    ],
)
def test_a_notice_about_the_kept_period_hides_no_later_change(pair, page, word, name, limited):
    times = {"start": "2090-01-01T00:00Z"}  # So the kept period has yet to end.
    for document, first in (grid(), 0), (limited(20), 1):
        write_json(pair.study / "grid.json", document | times)
        assert pair("load").status == 0
        pair.run("--from-period", first).json()
    write_json(pair.study / "grid.json", limited(40) | times)
    assert pair("load").status == 0
    for link in pair.link(), pair.link(*OWN):
        page.goto(link)
        expect(alarm(page, word)).to_contain_text("Its run kept that period")
        expect(alarm(page, "OUTDATED")).to_contain_text(f"change to {name}")


def test_the_control_room_says_that_an_area_would_decline_the_next_run(pair, page):
    load_as_dispatcher(pair, grid(limit_mw=500))
    page.goto(pair.link())
    expect(page.get_by_role("status")).to_have_text("The next run would be declined: a")
    expect(region(page, "Health")).to_contain_text(re.compile("a .*tie one"))
    expect(alarm(page, "OUTDATED")).not_to_contain_text("takes it into account")
    assert pair("load").status == 0
    expect(page.get_by_role("status")).to_contain_text("in touch")


def test_a_tie_that_is_closed_one_way_is_at_that_limit(pair, page):
    write_json(pair.study / "grid.json", grid(**{"from": "b", "to": "a", "reverse_limit_mw": 0}))
    assert pair("load").status == 0
    pair.run().json()
    page.goto(pair.link())
    expect(cells(page, "one").nth(2)).to_have_text("0")
    expect(cells(page, "one").nth(3)).to_have_class("congested")
    page.goto(pair.link(*OWN))
    expect(own_tie(page, "one").nth(3)).to_have_text("limit")
    expect(own_tie(page, "one").nth(2)).to_have_text("0")


def test_both_pages_agree_that_a_tie_is_at_its_limit(pair, page):
    nearly = {"border": {"ties": {"one": 1}, "limit_mw": 139}}
    write_json(pair.study / "grid.json", grid(limit_mw=140) | {"limits": nearly})
    assert pair("load").status == 0
    pair.run().json()
    page.goto(pair.link())
    expect(cells(page, "one").nth(3)).to_have_class("congested")
    page.goto(pair.link(*OWN))
    expect(own_tie(page, "one").nth(3)).to_have_text("limit")


def test_each_tie_that_is_out_has_its_own_periods(pair, page):
    assert pair("outage", "one", "--from", 0, "--until", 1).status == 0
    page.goto(pair.link())
    press(page, "Take a tie out…")
    dialog = page.get_by_role("dialog")
    for field, value in ("tie", "two"), ("from", PERIODS - 1), ("until", PERIODS):
        dialog.locator(f"[name={field}]").select_option(str(value))
    press(page, "Review")
    press(page, "Take it out")
    expect(alarm(page, "OUTAGE")).to_contain_text("It has up to 50 MW in period 0.")
    expect(alarm(page, "OUTAGE")).to_contain_text("two (up to 50 MW in period 3)")


def test_a_what_if_has_the_same_signs_however_it_is_opened(pair, page):
    write_json(pair.study / "scenarios/narrow/grid.json", {"ties": {"one": {"limit_mw": 20}}})
    assert pair("load").status == 0
    run = pair.run("--what-if", "--scenario", "narrow").json()["run"]
    page.goto(pair.link())
    page.get_by_label("Compare with").select_option(f"run/{run}")
    expect(cells(page, "one").nth(3)).to_have_text("\N{MINUS SIGN}30")


def test_a_new_outage_is_not_put_into_kept_periods(pair, page):
    assert pair("outage", "one", "--from", 0).status == 0
    assert pair("outage", "coal", "--area", "a", "--from", 0).status == 0
    pair.run("--from-period", 2).json()
    kept, planned = (
        json.dumps(pair("explain", "--area", "a", "--period", period, "--json").json())
        for period in (1, 2)
    )
    assert (kept.count('"outage"'), planned.count('"outage"')) == (0, 2)
    assert kept.count('"held_by": "limit"') == 2
    page.goto(pair.link(*OWN))
    page.get_by_label("Period").fill("2")
    expect(own_tie(page, "one").nth(3)).to_have_text("outage")
    page.get_by_label("Period").fill("1")
    expect(own_tie(page, "one").nth(3)).to_have_text("limit")
    expect(own_tie(page, "one").nth(2)).not_to_have_text("0")
    expect(region(page, "Changes")).not_to_contain_text("out of service")


def test_a_refusal_stays_in_view_with_its_whole_reason(pair, page):
    def at_length(overview):
        overview["refusals"][0]["reason"] *= 10
        return overview

    with pair.paused("b-gateway-0"):
        run = pair.run(deadline=2).json(3)["run"]
    amend(page, "GetOverview", at_length)
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(pair.link())
    assert alarm(page, "REFUSED").locator("p").evaluate("p => p.scrollHeight <= p.clientHeight")
    expect(region(page, "Runs").locator("article")).to_have_attribute("data-run", run)


def test_a_unit_that_is_derated_below_its_plan_is_over_its_limit(pair, page, tmp_path):
    patch = {"thermal_generators": {"coal": {"available_mw": [150] * PERIODS}}}
    write_json(path := tmp_path / "derated.json", patch)
    pair("revise", path, "--patch", "--area", "a")
    open_own_page(pair, page)
    page.locator(".alarm").first.wait_for()
    expect(alarm(page, "LIMIT")).to_contain_text("coal")


def test_an_areas_page_says_that_it_would_decline_the_next_run(pair, page):
    load_as_dispatcher(pair, grid(limit_mw=500))
    open_own_page(pair, page)
    expect(page.get_by_role("status")).to_contain_text("decline")


def test_an_areas_page_says_that_its_tie_is_out(pair, page):
    assert pair("outage", "one", "--from", 0).status == 0
    open_own_page(pair, page)
    expect(alarm(page, "OUTAGE")).to_contain_text("one")


def test_an_areas_page_gives_the_reason_for_a_run_that_never_reached_it(pair, page):
    pair.kill("a-gateway-0")
    assert "deadline" in pair.run(deadline=2).json(3)["reason"]
    pair.up()
    open_own_page(pair, page)
    expect(alarm(page, "REFUSED")).to_contain_text("deadline passed while it waited for your area")


def test_an_areas_page_names_the_shared_limit_that_holds_its_ties(pair, page):
    load_as_dispatcher(pair, grid(shared_mw=60))
    pair.run().json()
    open_own_page(pair, page)
    region(page, "Binding limits").wait_for()
    expect(region(page, "Binding limits")).to_contain_text("border")


def test_a_tie_that_is_out_has_its_end_prices(pair, page):
    assert pair("outage", "one", "--from", 0).status == 0
    pair.run().json()
    page.goto(pair.link())
    region(page, "Ties").wait_for()
    expect(cells(page, "one").nth(4)).to_contain_text("→")


def test_a_comparison_fits_a_small_screen(room, page):
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(room.link())
    page.get_by_label("Compare with").select_option("version/1")
    region(page, "Ties").get_by_text("MWh moved").wait_for()
    assert region(page, "Ties").evaluate("card => card.scrollWidth <= card.clientWidth")
