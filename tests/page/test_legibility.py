"""An area's page lists all its outages, and small screens and large text hide nothing."""

import pytest
from playwright.sync_api import expect

from tests.page.browser import BROWSER, IN_BROWSER, region
from tests.page.pair import OWN, area, running_pair

pytestmark = IN_BROWSER
SMALL = {"width": 1280, "height": 800}
IS_WHOLE = """card => [card, ...card.querySelectorAll(".scroll")].every(
  each => each.scrollHeight <= each.clientHeight + 1 && each.scrollWidth <= each.clientWidth + 1)"""


@pytest.fixture(scope="module")
def pair(tmp_path_factory):
    """Tie `one` is out in both of its last versions, and unit `gas0` in the first of those."""
    own = area(coal=20, **{f"gas{k}": 100 + k for k in range(20)})
    with running_pair(tmp_path_factory.mktemp("pair"), own) as room:
        assert room("outage", "one", "--from", 0).status == 0
        assert room("outage", "gas0", "--area", "a", "--from", 0).status == 0
        room.run().json()
        room.run().json()
        yield room


def test_an_areas_outages_include_its_ties(pair, page):
    page.goto(pair.link(*OWN))
    expect(region(page, "Outages").locator("b")).to_have_text(["one", "gas0"])


def test_an_older_version_shows_the_units_that_were_out(pair, page):
    page.goto(pair.link(*OWN))
    page.get_by_label("Show").select_option("2")
    expect(region(page, "Plan")).to_contain_text("superseded")
    row = region(page, "Units").locator("tr", has_text="gas0")
    expect(row).to_contain_text("out of service")
    page.get_by_label("Show").select_option("1")
    expect(row).not_to_contain_text("out of service")


def test_a_small_screen_shows_twenty_units(pair, page):
    page.set_viewport_size(SMALL)
    page.goto(pair.link(*OWN))
    expect(region(page, "Units").locator("tbody tr")).to_have_count(21)
    assert region(page, "Units").evaluate(IS_WHOLE)


def test_large_text_hides_neither_a_button_nor_the_gain(pair, browser):
    large = "--blink-settings=minimumFontSize=22,minimumLogicalFontSize=22"
    with browser.browser_type.launch(executable_path=BROWSER, args=[large]) as enlarged:
        page = enlarged.new_page(viewport=SMALL)
        page.goto(pair.link())
        expect(page.get_by_role("button", name="What-if…")).to_be_in_viewport(ratio=1)
        page.goto(pair.link(*OWN))
        expect(region(page, "Gain")).to_contain_text("Gain from trading")
        assert region(page, "Gain").evaluate(IS_WHOLE)


def test_the_control_room_fits_a_phone(pair, page):
    page.set_viewport_size({"width": 375, "height": 700})
    page.goto(pair.link())
    expect(page.get_by_role("status")).to_contain_text("in touch")
    expect(region(page, "Runs").locator("canvas")).to_be_visible()
    assert page.evaluate("document.documentElement.scrollWidth") <= 375
