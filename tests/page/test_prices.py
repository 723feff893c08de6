"""The page has the prices of the export, and none of its own making."""

import csv
import re
from typing import Any

import pytest
from playwright.sync_api import Page, expect

from tests.page.browser import IN_BROWSER, amend, cells, region
from tests.page.room import Room

pytestmark = IN_BROWSER


def show(room: Room, page: Page, **price: list[Any]) -> str:
    """Shows the first tie flowing backwards in period 0, with these prices."""
    tie = min(room.ties())

    def priced(detail: Any) -> Any:
        detail["flows"][0]["mw"][0] = -40
        return detail | {"prices": [{"tie": tie} | price]}

    amend(page, "GetDetail", priced)
    page.goto(room.links()[0])
    page.get_by_label("Period").fill("0")
    return tie


@pytest.mark.parametrize(
    ("ends", "agreed", "text"),
    [
        ((52.21, 31.406), False, "31.41 → 52.21"),
        ((30, 30.5), True, "30.50 → 30.00"),  # against the flow, and small
        (("NaN", 30), False, "30.00 → \N{EN DASH}"),
    ],
)
def test_both_ends_are_shown_as_they_are(
    room: Room, page: Page, ends: tuple[Any, Any], agreed: bool, text: str
) -> None:
    tie = show(room, page, fromPerMwh=[ends[0]], toPerMwh=[ends[1]], agreed=[agreed])
    expect(cells(page, tie).nth(4)).to_have_text(text)
    expect(cells(page, tie).nth(5)).to_have_text("agrees" if agreed else "")


def test_a_version_without_end_prices_is_given_none(room: Room, page: Page) -> None:
    tie = show(room, page, perMwh=[41.808], spreadPerMwh=[-20.8])
    expect(cells(page, tie).nth(4)).to_have_text("41.81")
    expect(cells(page, tie).nth(5)).to_have_text("20.80")  # in the direction of the row
    expect(region(page, "Schedule")).to_contain_text("halfway between the ends")


def test_the_page_and_the_export_have_the_same_end_prices(room: Room, page: Page) -> None:
    page.goto(room.links()[0])
    for row in csv.DictReader(room("export").stdout.splitlines()):
        page.get_by_label("Period").fill(row["period"])
        route, _, _, _, prices, zone = cells(page, row["tie"]).all_inner_texts()
        ends = [float(row["from_price"]), float(row["to_price"])]
        if not route.startswith(row["from_area"]):
            ends.reverse()
        shown = [float(x) for x in re.findall(r"-?[\d.]+", prices.replace("\N{MINUS SIGN}", "-"))]
        assert [shown[0], shown[-1]] == pytest.approx(ends, abs=0.006)
        assert bool(zone) == (row["price_agreed"].lower() in ("true", "1"))
