"""Known faults of the pages. Only `pytest.fail` counts as one, and not a broken set-up."""

import pytest
from playwright.sync_api import expect

from tests.cluster.rig import write_json
from tests.page.browser import IN_BROWSER, alarm, region
from tests.page.pair import area, grid, running_pair
from tests.page.test_alarms import open_own_page

pytestmark = IN_BROWSER
SETTLING_MS = 3000


def known(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@pytest.fixture
def pair(tmp_path):
    with running_pair(tmp_path) as room:
        yield room


def settled_health(page):
    expect(page.get_by_role("status")).not_to_have_text("Health unknown")
    page.wait_for_timeout(SETTLING_MS)
    expect(page.get_by_role("status")).not_to_have_text("Health unknown")
    return page.get_by_role("status").inner_text()


@known(
    "known issue B1083: The pages can be green although the next run will be refused, as when an "
    "area's data do not cover it or another area is down. Ask `tieline status`. That does not "
    "look ahead to the next slot either, so check that the data cover it."
)
def test_an_areas_page_is_not_green_if_its_file_begins_too_late(pair, page, tmp_path):
    write_json(pair.study / "grid.json", grid() | {"start": "2090-01-01T00:00Z"})
    assert pair("load").status == 0
    pair.run().json()
    write_json(late := tmp_path / "late.json", area(coal=20) | {"start": "2090-01-02T00:00Z"})
    assert pair("revise", late, "--area", "a").status == 0
    assert "a run would be refused" in pair("status").stdout
    open_own_page(pair, page)
    health = settled_health(page)
    if "in touch" in health:
        pytest.fail(f"the page says {health!r}")


@known(
    "known issue B1084: After one run is cancelled, an area's page says that runs are refused, and "
    "shows an alarm that cannot be acknowledged. Both go with the next version."
)
def test_a_cancelled_run_raises_no_alarm_in_an_area(pair, page):
    page.goto(pair.link())
    with pair.paused("b-worker-0"):
        running = pair.start_run()
        run = page.locator(".live").get_attribute("data-run")
        assert pair("cancel", run).status in (0, 3)
        running.wait()
    open_own_page(pair, page)
    health = settled_health(page)
    if health == "Runs are refused" or alarm(page, "REFUSED").count():
        pytest.fail(f"the page says {health!r}, or has an alarm")


@known(
    "known issue B1085: The pages have small faults. An area's list of outages says none while its "
    'tie is out, and in an older version a unit that was out reads just "off". A tie that is all '
    "but full can be said to have no limit that holds it, and a refusal names `--allow-hold`, "
    "which the dialog calls something else. A small screen or large text cuts off the table of "
    "units and some controls."
)
def test_an_areas_page_does_not_deny_the_outage_of_its_tie(pair, page):
    assert pair("outage", "one", "--from", 0).status == 0
    pair.run().json()
    open_own_page(pair, page)
    outages = region(page, "Outages")
    expect(outages).to_contain_text("in the latest horizon")
    if "none in" in outages.inner_text():
        pytest.fail("the page lists no outage")
