"""A change to one of a tie's fields does not hide a change to another."""

import pytest
from playwright.sync_api import expect

from tests.cluster.rig import write_json
from tests.page.browser import IN_BROWSER, alarm
from tests.page.pair import OWN, PERIODS, grid, running_pair

pytestmark = IN_BROWSER


@pytest.mark.parametrize("kept_mw", [20, 10])
def test_a_new_ramp_is_outdated_whatever_the_kept_limit(page, tmp_path, kept_mw):
    times = {"start": "2090-01-01T00:00Z"}  # So the kept period has yet to end.
    changed = grid(limit_mw=[kept_mw] + [20] * (PERIODS - 1), ramp_mw=5)
    with running_pair(tmp_path) as pair:
        for document, first in (grid(), 0), (grid(limit_mw=20), 1):
            write_json(pair.study / "grid.json", document | times)
            assert pair("load").status == 0
            pair.run("--from-period", first).json()
        write_json(pair.study / "grid.json", changed | times)
        assert pair("load").status == 0
        for link in pair.link(), pair.link(*OWN):
            page.goto(link)
            expect(alarm(page, "LIMIT")).to_contain_text("Its run kept that period")
            expect(alarm(page, "OUTDATED")).to_contain_text("change to one", timeout=10_000)
