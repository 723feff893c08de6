from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, sync_playwright

from tests.page.browser import BROWSER
from tests.page.room import Room, TimedRoom
from tests.waiting import PATIENCE_S


@pytest.hookimpl(tryfirst=True)  # before xdist reads the groups
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Tests that share a cluster run on one process, and those that start one on any."""
    for item in items:
        if item.path.parent != Path(__file__).parent:
            continue
        if "room" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group("page"))
        elif "timed" in item.fixturenames or "tmp_path" not in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.fixture(scope="session")
def room(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Room]:
    with Room(tmp_path_factory.mktemp("page"), seed=1).furnished() as room:
        yield room


@pytest.fixture(scope="module")
def timed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[TimedRoom]:
    with TimedRoom(tmp_path_factory.mktemp("timed"), 1, "--replicas", 1).furnished() as room:
        yield room


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        # Playwright turns off the back/forward cache, which a dispatcher's browser has.
        yield playwright.chromium.launch(
            executable_path=BROWSER, ignore_default_args=["--disable-back-forward-cache"]
        )


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """A tab whose test fails if a script does, or if anything is fetched from another host."""
    faults: list[object] = []
    with browser.new_context(
        viewport={"width": 1500, "height": 900}, timezone_id="Asia/Kolkata"
    ) as context:
        tab = context.new_page()
        tab.set_default_timeout(1000 * PATIENCE_S)
        tab.on("pageerror", lambda error: faults.append(error))
        tab.on("console", lambda said: faults.append(said) if "Policy" in said.text else None)
        tab.on("request", lambda r: None if r.url.startswith("http://127.") else faults.append(r))
        yield tab
        tab.unroute_all(behavior="ignoreErrors")
    assert faults == []
