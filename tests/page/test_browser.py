"""The page in a real browser, on a real cluster."""

import re

import pytest
from playwright.sync_api import Locator, Page, Route, expect
from tieline.operations.cluster import Cluster
from tieline.operations.party.party import Party

from tests.cluster.rig import BASIN, NORTH, PERIODS
from tests.page.browser import IN_BROWSER, cells, number, press, region
from tests.page.room import Room, read
from tests.privacy import nodes

pytestmark = IN_BROWSER


def test_the_map_shows_the_flows_of_the_chosen_period(room: Room, page: Page) -> None:
    page.goto(room.up().stdout.split()[-1])
    schedule = room.schedule()
    expect(region(page, "Schedule")).to_contain_text(f"Version {schedule['version']} in force")
    assert "login" not in page.url
    page.get_by_label("Period").fill("3")
    page.reload()
    expect(page.get_by_label("Period")).to_have_value("3")
    page.locator(".chart .u-over").hover()
    expect(page.locator(".chart .readout")).to_have_text(re.compile(r"Period \d: .* MW at"))
    for period in (0, PERIODS - 1):
        page.get_by_label("Period").fill(str(period))
        for name, tie in room.ties().items():
            mw = schedule["flows"][name][period]
            sender, receiver = (tie["from"], tie["to"])[:: -1 if mw <= -0.5 else 1]
            expect(cells(page, name).first).to_contain_text(f"{sender} → {receiver}")
            assert number(cells(page, name).nth(1)) == pytest.approx(abs(mw), abs=0.5)
            if abs(mw) >= 0.5:
                assert nearest_to_arrowhead(page, name) == receiver
            limit_mw = tie["limit_mw"] if mw > 0 else tie["reverse_limit_mw"]
            congested = page.locator(f'.tie.congested[data-tie="{name}"]').count()
            assert congested == (abs(mw) >= 0.99 * limit_mw)


def nearest_to_arrowhead(page: Page, tie: str) -> str | None:
    def middle(shape: Locator) -> complex:
        box = shape.bounding_box()
        assert box
        return complex(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)

    head = middle(page.locator(f'.tie[data-tie="{tie}"] .head'))
    areas = page.locator(".area").all()
    return min(areas, key=lambda area: abs(middle(area) - head)).get_attribute("data-area")


def test_an_area_sees_the_flows_and_prices_of_its_own_ties_only(room: Room, page: Page) -> None:
    area = room.outer_areas()[0]
    page.goto(room.links(area)[0])
    expect(page.locator(".tie")).to_have_count(len(room.ties()))
    expect(page.locator(".label .flow")).to_have_count(len(room.ties_of(area)))
    rows = region(page, "Ties").locator("tr[data-tie]").all()
    assert {row.get_attribute("data-tie") for row in rows} == room.ties_of(area)
    priced = page.locator(".label:has(.price)").all()
    assert {label.get_attribute("data-tie") for label in priced} == room.ties_of(area)


def test_a_what_if_or_a_version_is_compared_with_another(room: Room, page: Page) -> None:
    def assert_changes(shown: dict[str, list[float]], other: dict[str, list[float]]) -> None:
        page.get_by_label("Period").fill(str(PERIODS - 1))
        changes = {tie: abs(shown[tie][-1] - other[tie][-1]) for tie in other}
        assert max(changes.values()) > 1
        for tie, change in changes.items():
            assert abs(number(cells(page, tie).nth(3))) == pytest.approx(change, abs=0.5)

    link = room.links()[0]
    first, second = (room.schedule("--version", version)["flows"] for version in (1, 2))
    what_if = {f["tie"]: f["mw"] for f in read(link, "GetDetail", run=room.what_if)["flows"]}
    page.goto(link)
    region(page, "History").get_by_role("button", name="What-if tie-outage").click()
    expect(region(page, "Schedule")).to_contain_text("not published")
    assert_changes(what_if, second)
    page.get_by_label("Compare with").select_option("version/1")
    assert_changes(what_if, first)

    region(page, "History").get_by_role("button", name=re.compile(r"Version 1\b")).click()
    expect(region(page, "Schedule")).to_contain_text("Version 1 superseded")
    page.get_by_label("Compare with").select_option("version/2")
    assert_changes(first, second)


def test_a_run_is_followed_to_its_refusal(room: Room, page: Page) -> None:
    page.goto(room.links()[0])
    kept = room.schedule()["version"]
    expect(region(page, "Runs").locator("canvas")).to_be_visible()
    with room.paused(*(f"{BASIN}-gateway-{i}" for i in range(3))):
        running = room.start_run()
        expect(region(page, "Runs")).to_contain_text(f"Waiting for {BASIN} (out of reach)")
        expect(region(page, "Runs")).to_contain_text(re.compile(r"\d min \d\d s left"))
        expect(page.locator("[aria-current=step]")).to_have_text("price")
        expect(page.get_by_role("status")).to_have_text(f"{BASIN} out of reach")
        assert room("cancel", page.locator(".live").get_attribute("data-run")).status in (0, 3)
        running.wait()
    alarm = page.get_by_role("alert").filter(has_text="REFUSED")
    expect(alarm).to_contain_text("The run was cancelled")
    expect(alarm).to_contain_text(f"Version {kept} stays in force")
    expect(page).to_have_title("REFUSED · Tieline")

    room.run().json()  # A later version must not hide a refusal that nobody has seen.
    expect(alarm).to_contain_text(f"Version {kept} was kept, and {kept + 1} is now in force")
    alarm.get_by_role("button", name="Acknowledge").click()
    expect(alarm).to_have_count(0)


def test_an_area_without_a_worker_is_not_shown_as_well(room: Room, page: Page) -> None:
    page.goto(room.links()[0])
    with room.paused(f"{BASIN}-worker-0"):
        expect(page.get_by_role("status")).to_have_text(f"{BASIN} without a worker")
        expect(region(page, "Health")).to_contain_text(f"{BASIN} has no worker")
        expect(page.locator(".area.away")).to_have_attribute("data-area", BASIN)
    expect(page.get_by_role("status")).to_have_text("Coordinator and 3 areas in touch")


def test_only_an_areas_own_operator_sees_its_dead_replica(room: Room, page: Page) -> None:
    dead = f"{BASIN}-gateway-1"
    page.goto(room.links(BASIN)[0])
    with room.paused(dead):
        expect(page.get_by_role("status")).to_have_text(f"{dead} not heard from")
        expect(page.get_by_label(f"Replicas of {BASIN}").locator(".weak")).to_have_text(
            re.compile(r"^gateway-1\s*not heard from")
        )
        for other in (None, NORTH):
            areas = read(room.links(other)[0], "GetHealth")["areas"]
            assert [area["name"] for area in areas if "gateways" in area] == [other] * bool(other)
    expect(page.get_by_role("status")).to_have_text("Coordinator and 3 areas in touch")


def test_a_missed_slot_is_an_alarm(room: Room, page: Page) -> None:
    def add_slot(route: Route) -> None:
        overview = route.fetch().json()
        slot = {"kind": "KIND_INTRADAY", "opens": overview["now"], "reason": "nobody was in"}
        route.fulfill(json=overview | {"missedSlots": [slot]})

    page.route("**/GetOverview", add_slot)
    page.goto(room.links()[0])
    expect(page.get_by_role("alert")).to_contain_text(re.compile("MISSED.*Nobody was in", re.S))
    page.unroute_all(behavior="ignoreErrors")


def test_a_gap_bound_is_rounded_up(room: Room, page: Page) -> None:
    def narrow(route: Route) -> None:
        detail = route.fetch().json()
        route.fulfill(json=detail | {"run": detail["run"] | {"gapBound": 0.4}})

    page.route("**/GetDetail", narrow)
    page.goto(room.links()[0])
    expect(region(page, "Runs")).to_contain_text("gap ≤")
    assert re.search(r"gap ≤ 1\b", region(page, "Runs").inner_text())
    page.unroute_all(behavior="ignoreErrors")


def test_versions_of_different_days_are_compared_hour_by_hour(room: Room, page: Page) -> None:
    page.goto(room.links()[0])
    changes = page.evaluate("""async () => {
        const { readDetail, tiesIn } = await import("./detail.js");
        const ties = [{ name: "t", limitMw: [99, 99], reverseLimitMw: [99, 99] }];
        const version = (start, mw) => readDetail(
            { grid: { periods: 2, periodMinutes: 1440, start, ties }, flows: [{ tie: "t", mw }] });
        const [monday, tuesday] = [version("2030-01-07", [1, 2]), version("2030-01-08", [12, 13])];
        return [0, 1].map((period) => String(tiesIn(tuesday, monday, period)[0].mw));
    }""")
    assert changes == ["10", "NaN"]


def test_a_tie_whose_ends_were_swapped_is_compared_the_same_way_round(
    room: Room, page: Page
) -> None:
    page.goto(room.links()[0])
    seen = page.evaluate("""async () => {
        const { readDetail, tiesIn } = await import("./detail.js");
        const version = (fromArea, toArea, sign) => readDetail({
            grid: { periods: 1,
                ties: [{ name: "t", fromArea, toArea, limitMw: [50], reverseLimitMw: [50] }] },
            flows: [{ tie: "t", mw: [50 * sign] }],
            prices: [{ tie: "t", fromPerMwh: [30 - 10 * sign], toPerMwh: [30 + 10 * sign] }] });
        const [{ mw, prices, was }] = tiesIn(version("b", "a", -1), version("a", "b", 1), 0);
        return [mw, prices, was.prices];
    }""")
    assert seen == [0, [40, 20], [40, 20]]


def test_a_kept_period_is_not_held_to_limits_that_came_later(room: Room, page: Page) -> None:
    """An outage begins with the horizon by default, and a derating is mostly one number."""
    page.goto(room.links()[0])
    seen = page.evaluate("""async () => {
        const { readDetail, tiesIn } = await import("./detail.js");
        const tie = (name, mw) => ({ name, limitMw: [mw, mw], reverseLimitMw: [mw, mw] });
        const flows = [["tripped", -90, 0], ["derated", 90, 40], ["idle", 0, 0], ["full", 90, 90]];
        const version = readDetail({
            run: { request: { fromPeriod: 1 } },
            grid: { periods: 2,
                ties: [tie("tripped", 0), tie("derated", 40), tie("idle", 0), tie("full", 90)] },
            flows: flows.map(([tie, ...mw]) => ({ tie, mw })),
            prices: [{ tie: "tripped", perMwh: [30, 30], spreadPerMwh: [0, 0] }] });
        const words = (t) => `${t.limitMw} ${t.out ? "out" : t.loading} ${t.congested} ${t.prices}`;
        return [0, 1].map((period) => tiesIn(version, null, period).map((t) => words(t).trim()));
    }""")
    assert seen == [
        ["NaN NaN false 30", "NaN NaN false", "0 out false", "90 1 true"],
        ["0 out false 30", "40 1 true", "0 out false", "90 1 true"],
    ]


def test_the_page_outlives_its_replica_and_says_when_it_is_stale(room: Room, page: Page) -> None:
    page.goto(room.links()[0])
    expect(page.get_by_role("status")).to_have_text("Coordinator and 3 areas in touch")
    serving = region(page, "Health").locator("header span").inner_text().split()[1]
    second, third = (f"coordinator-{i}" for i in range(3) if f"coordinator-{i}" != serving)
    stale = page.get_by_role("alert").filter(has_text="STALE")

    room.kill(serving)
    version = room.run().json()["version"]
    expect(region(page, "Schedule")).to_contain_text(f"Version {version} in force")
    expect(page.get_by_role("status")).to_have_text(f"{serving} down")
    room.kill(second)
    expect(stale).to_contain_text(f"{third} answers, but")
    expect(page.get_by_role("status")).to_have_text("The coordinator has no leader")
    room.kill(third)
    expect(stale).to_contain_text("No replica of the coordinator answers")
    expect(page.get_by_role("status")).to_have_text("Health unknown")

    room.up()
    expect(page.get_by_role("status")).to_have_text("Coordinator and 3 areas in touch")
    expect(stale).to_have_count(0)


def test_a_certificate_that_is_about_to_expire_is_shown(room: Room, page: Page) -> None:
    party, folder = Party(room.keys(None).folder), room.folder / "nodes" / "coordinator-1"
    page.goto(room.links()[0])
    party.enrol(folder, "coordinator", folder.name, 20)
    expect(region(page, "Health")).to_contain_text("The certificate of coordinator-1 expires on")
    party.enrol(folder, "coordinator", folder.name)
    expect(region(page, "Health")).not_to_contain_text("expires")


def test_a_full_store_is_shown(room: Room, page: Page) -> None:
    replica = Cluster.open(room.folder).node("coordinator-2")

    def restart_with(quota_mib: float) -> None:
        nodes.configure(replica, store={"quota_mib": quota_mib})
        room.restart(replica.name)

    page.goto(room.links()[0])
    restart_with(0.01)
    expect(page.get_by_role("alert").filter(has_text="FULL")).to_contain_text("no run can start")
    restart_with(8192)
    expect(page.get_by_role("alert").filter(has_text="FULL")).to_have_count(0)


def test_local_time_stands_beside_utc(room: Room, page: Page) -> None:
    page.goto(room.links()[0])
    expect(page.locator(".top time")).to_be_visible()
    clocks = re.findall(r"(\d\d):(\d\d)[: ]", page.locator(".top time").inner_text() + " ")
    utc, local = (60 * int(hours) + int(minutes) for hours, minutes in clocks[:2])
    assert (local - utc) % (24 * 60) == 330  # The tab is in India.


def test_a_trace_has_a_line_for_each_round(room: Room, page: Page) -> None:
    page.goto(room.links()[0])
    region(page, "History").get_by_role("button", name="What-if tie-outage").click()
    expect(region(page, "Runs")).to_contain_text("What-if")
    press(page, "Trace")
    rounds = room("trace", room.what_if, "--json").json()["trace"]
    expect(page.locator("dialog tbody td:first-child")).to_have_text(
        [str(r["round"]) for r in rounds]
    )


def test_a_wide_gap_and_physical_flows_are_shown(room: Room, page: Page) -> None:
    tie, other = sorted(room.ties())

    def amend(route: Route) -> None:
        detail = route.fetch().json()
        detail["run"]["wideGap"], detail["grid"]["ties"][0]["reactance"] = True, 0.1
        detail["flows"][0]["mw"][0] = -40
        route.fulfill(json=detail | {"physicalFlows": [{"tie": tie, "mw": [-43, "NaN"]}]})

    page.route("**/GetDetail", amend)
    page.goto(room.links()[0])
    expect(region(page, "Schedule")).to_contain_text("wide gap")
    page.get_by_label("Period").fill("0")
    assert [number(cells(page, tie).nth(column)) for column in (1, 2)] == [40, 43]
    expect(cells(page, other).nth(2)).to_have_text("\N{EN DASH}")
    page.unroute_all(behavior="ignoreErrors")


def test_an_outage_that_was_over_before_the_horizon_is_not_shown(room: Room, page: Page) -> None:
    def with_a_past(route: Route) -> None:
        ends = {"past-tie": "2020-01-02T00:00:00Z", "present-tie": "2020-01-04T00:00:00Z"}
        outages = [{"tie": t, "from": "2020-01-01T00:00:00Z", "until": e} for t, e in ends.items()]
        listed = {"start": "2020-01-03T00:00:00Z", "outages": outages}
        route.fulfill(json=route.fetch().json() | listed)

    page.route("**/ListTieOutages", with_a_past)
    page.goto(room.links()[0])
    expect(region(page, "Tie outages")).to_contain_text("present-tie")
    expect(page.get_by_text("past-tie")).to_have_count(0)
    page.unroute_all(behavior="ignoreErrors")


def test_an_outage_that_a_restore_lost_leaves_the_page(room: Room, page: Page) -> None:
    def before_the_restore(route: Route) -> None:
        lost = {"gridRevision": "1000000", "outages": [{"tie": "lost-tie"}]}
        route.fulfill(json=route.fetch().json() | lost)

    page.route("**/ListTieOutages", before_the_restore)
    page.goto(room.links()[0])
    expect(region(page, "Tie outages")).to_contain_text("lost-tie")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.get_by_text("lost-tie")).to_have_count(0)
