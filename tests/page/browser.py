"""A real browser's tab. Set TIELINE_BROWSER if Chromium is not on the path."""

import os
import re
import shutil
from collections.abc import Callable
from datetime import datetime
from typing import Any

import pytest
from playwright.sync_api import Locator, Page, Route, expect

from tests.waiting import PATIENCE_S

NAMES = os.environ.get("TIELINE_BROWSER"), "chromium", "chromium-browser", "google-chrome"
BROWSER = next(filter(None, (shutil.which(name) for name in NAMES if name)), None)

IN_BROWSER = [
    pytest.mark.skipif(not BROWSER, reason="needs Chromium on the path, or in TIELINE_BROWSER"),
]
expect.set_options(timeout=1000 * PATIENCE_S)


def region(page: Page, name: str) -> Locator:
    return page.get_by_role("region", name=name, exact=True)


def cells(page: Page, tie: str) -> Locator:
    return page.locator(f'tr[data-tie="{tie}"] td')


def number(cell: Locator) -> float:
    return float(re.sub(r"\s", "", cell.inner_text()).replace("\N{MINUS SIGN}", "-"))


def press(page: Page, name: str) -> None:
    page.get_by_role("button", name=name, exact=True).click()


def alarm(page: Page, word: str) -> Locator:
    return page.locator(f'.alarm:has(.word:text-is("{word}"))')


def amend(page: Page, procedure: str, change: Callable[[Any], Any]) -> None:
    """Has the page get what `change` makes of each of a call's replies."""

    def answer(route: Route) -> None:
        route.fulfill(json=change(route.fetch().json()))

    page.route(f"**/{procedure}", answer)


def set_server_clock(page: Page, now: datetime) -> None:
    amend(page, "GetHealth", lambda health: health | {"now": now.isoformat()})


def moment(time: datetime) -> re.Pattern[str]:
    """A time with its day, as the page writes it."""
    return re.compile(rf"{time:%a},? {time.day} {time:%b}\w?( {time.year})? {time:%H:%M}")
