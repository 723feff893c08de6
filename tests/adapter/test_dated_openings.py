"""A model with a start leaves its openings to the published plan, however late it begins."""

import pytest

from tests.adapter.price_taker import by_own_model, inputs
from tests.adapter.test_openings import packed

HOURS = range(1, 9)


def dated(folder, hour, *openings):
    """Its unit rises by 10 MW an hour. Its lake holds 500 MWh, and has no inflow."""
    rows = [f"b{t}: g_{t} + hydro_{t} - out_{t} = 30" for t in HOURS]
    rows += [f"u{t}: g_{t} - g_{t - 1} <= 10" for t in HOURS]
    rows += [f"w{t}: lake_{t} - lake_{t - 1} + hydro_{t} = 0" for t in HOURS]
    bounds = [f"g_{t} <= 300\nlake_{t} <= 500" for t in (0, *HOURS)]
    bounds += [f"out_{t} free" for t in HOURS]
    costs = " + ".join(f"10 g_{t} + 20 hydro_{t}" for t in HOURS)
    carried = {"g_0": {"from": "g_{t}", "in_a_gap": {"moves_by": 10}}}
    stated = {"start": f"2090-01-01T{hour:02}:00Z", "carried": carried}
    return packed(folder, costs, [*rows, *openings], "\n".join(bounds), **stated)


def sold(folder, hour, kept, *openings):
    """The first version ends at hour 8, with the unit at 30 MW and 25 MWh in the lake."""
    base = by_own_model(inputs(dated(folder, 0, "g: g_0 = 30", "l: lake_0 = 25"), hour=0))
    file = dated(folder, hour, *openings)
    for first in (kept, kept + 1):
        base = by_own_model(inputs(file, base, first, hour - kept, limit_mw=900), 50)
    return base.series["g_{t}"][kept], base.series["hydro_{t}"][kept:].sum()


LATE = pytest.mark.parametrize(("gap", "kept"), [(0, 0), (1, 0), (12, 0), (3, 2), (3, 3), (3, 5)])


@LATE
def test_a_free_opening_is_what_the_last_plan_left(tmp_path, gap, kept):
    assert sold(tmp_path, 8 + gap, kept) == pytest.approx((40 + 10 * gap, 25))


@LATE
def test_a_fixed_one_has_the_last_word(tmp_path, gap, kept):
    openings = "g: g_0 = 200", "l: lake_0 = 90"
    assert sold(tmp_path, 8 + gap, kept, *openings) == pytest.approx((210, 90))
