"""Has a page take a small cluster for one of 60 areas, 150 ties, 120 limits and 192 periods."""

from datetime import UTC, datetime
from functools import cache

import numpy as np

from tests.page.browser import amend

PERIODS = 192
_STEMS = "northmarch velden-basin corran-coast ashgrove brennick-fells dunmere eastholm isenvale"
AREAS = [f"{stem}-{n}" for n in range(1, 9) for stem in _STEMS.split()][:60]
_PAIRS = [
    (n, n + step) for step in (1, 10, 11) for n in range(60 - step) if n % 10 + step % 10 < 10
]
TIES = {f"line-{n}": (AREAS[a], AREAS[b]) for n, (a, b) in enumerate([*_PAIRS, (0, 1)])}
# From version 1 to 2, the first changes a little in most periods, and the second much in just one.
STEADILY_CHANGED, BRIEFLY_CHANGED, BRIEF_PERIOD = "line-77", "line-12", 100


@cache
def _detail(version):
    rng, hours = np.random.default_rng(1), np.arange(PERIODS) / 4
    ties, flows, prices = [], [], []
    for name, (one, other) in TIES.items():
        most, phase = float(rng.integers(300, 3000)), rng.uniform(0, 6)
        mw = most * np.clip(rng.uniform(0.3, 1.3) * np.sin(hours / 4 + phase), -1, 1)
        if version == 1 and name == STEADILY_CHANGED:
            mw += 40 * (np.arange(PERIODS) != BRIEF_PERIOD)
        if version == 1 and name == BRIEFLY_CHANGED:
            mw[BRIEF_PERIOD] += 900
        limits = {"limitMw": [most] * PERIODS, "reverseLimitMw": [most] * PERIODS}
        ties.append({"name": name, "fromArea": one, "toArea": other, "kind": "KIND_AC", **limits})
        flows.append({"tie": name, "mw": mw.tolist()})
        low, spread = rng.uniform(20, 60, PERIODS), 9 * np.trunc(mw / most)
        series = {"fromPerMwh": low, "toPerMwh": low + spread, "spreadPerMwh": spread}
        series["perMwh"] = low + spread / 2
        prices.append({"tie": name} | {key: row.tolist() for key, row in series.items()})
    shared = [
        {
            "name": f"cnec-{n}",
            "netExports": [{"name": a, "series": [rng.normal(0, 0.2)]} for a in AREAS[n % 6 :: 6]],
            "limitMw": [9000],
        }
        for n in range(120)
    ]
    grid = {"periods": PERIODS, "periodMinutes": 15, "areas": AREAS, "ties": ties, "limits": shared}
    grid["start"] = f"{datetime.now(UTC):%Y-%m-%d}T00:00:00Z"
    return {"grid": grid, "flows": flows, "prices": prices}


def enlarge(page, health=None):
    """`health` has more fields for some areas."""
    areas = [{"name": a, "state": "STATE_ATTENDING"} | (health or {}).get(a, {}) for a in AREAS]
    amend(page, "GetDetail", lambda reply: reply | _detail(int(reply["run"].get("version", 0))))
    amend(page, "GetHealth", lambda reply: reply | {"areas": areas})
    amend(page, "GetChanges", lambda reply: {"version": reply["version"]})
