"""A real browser's tab. Set TIELINE_BROWSER if Chromium is not on the path."""

import os
import re
import shutil

import pytest
from playwright.sync_api import Locator, Page, expect

from tests.waiting import PATIENCE_S

NAMES = os.environ.get("TIELINE_BROWSER"), "chromium", "chromium-browser", "google-chrome"
BROWSER = next(filter(None, (shutil.which(name) for name in NAMES if name)), None)

IN_BROWSER = [
    pytest.mark.xdist_group("page"),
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
