"""Takes the pictures in docs/images of the dispatcher's page and an area's. It needs Chromium."""

import shutil
import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path
from tempfile import TemporaryDirectory

from playwright.sync_api import Page, sync_playwright
from tieline import Client
from tieline.client import ControlRoom, Coordinator

IMAGES = Path(__file__).parents[1] / "images"
NOW = datetime.now(UTC)
AREA, PERIOD = "northmarch", NOW.hour + 18
STUDY = "--areas 8 --ties 14 --generators 20:30 --networks all --buses 8"


def main() -> None:
    with TemporaryDirectory() as scratch, sync_playwright() as playwright:
        study, folder = Path(scratch, "study"), Path(scratch, "cluster")
        _tieline("generate", study, *STUDY.split(), "--start", f"{NOW:%F}T00:00Z")
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(
            viewport={"width": 1440, "height": 900},
            device_scale_factor=1.5,
            timezone_id="Europe/Berlin",
        )
        page.set_default_timeout(120_000)
        try:
            # The floor keeps a run open for long enough to be seen.
            _tieline("up", study, "--dir", folder, "--replicas", "1", "--solve-floor", "0.3")
            _photograph(page, folder)
        finally:
            _tieline("down", "--dir", folder)


def _photograph(page: Page, folder: Path) -> None:
    client = Client(folder)
    client.run(improve_for=timedelta(seconds=30))
    unit = str(client.report(area=AREA).output.iloc[PERIOD].idxmax())
    _tieline("outage", unit, "--dir", folder, "--area", AREA, "--from", str(PERIOD - 2))
    client.run(from_period=NOW.hour + 1, improve_for=timedelta(seconds=30))

    _open(page, client, AREA)
    page.get_by_role("region", name="Bus prices").wait_for()
    page.wait_for_timeout(15_000)  # for the gain, which is a second question
    page.screenshot(path=IMAGES / "area-page.png")

    _open(page, client, None)
    with Coordinator(client.access.endpoint()) as coordinator:
        coordinator.submit(timedelta(minutes=15), scenario="cold-snap", from_period=NOW.hour + 2)
    page.get_by_text("Round ").wait_for()
    page.wait_for_timeout(4_000)
    page.screenshot(path=IMAGES / "control-room.png")


def _open(page: Page, client: Client, area: str | None) -> None:
    with ControlRoom(client.access.endpoint(area)) as room:
        page.goto(room.login().links[0])
    page.get_by_label("Period").fill(str(PERIOD))


def _tieline(*words: str | Path) -> None:
    subprocess.run(["tieline", *words], check=True)


if __name__ == "__main__":
    main()
