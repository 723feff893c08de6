"""A run that moves on is seen to. The simulator has the case of very large checkpoints."""

import re
from pathlib import Path

from playwright.sync_api import Page, expect

from tests.cluster.rig import BASIN
from tests.page.browser import IN_BROWSER, region
from tests.page.room import Room
from tests.waiting import eventually

pytestmark = IN_BROWSER


def test_a_run_beside_a_slow_area_shows_its_solves_as_they_come(tmp_path: Path, page: Page) -> None:
    room = Room(tmp_path, 1, "--replicas", 1, "--solve-floor", f"{BASIN}=3")
    with room.running():
        page.goto(room.link())
        running, live = room.start_run(), region(page, "Runs").locator(".live")
        expect(live).to_contain_text(f"Waiting for {BASIN}")
        seen: set[str] = set()

        def has_moved_twice() -> bool:
            seen.update(re.findall(r"(\d+) solves?", live.inner_text()))
            return len(seen) > 2

        eventually(has_moved_twice)
        room("cancel", live.get_attribute("data-run"))
        running.wait()
