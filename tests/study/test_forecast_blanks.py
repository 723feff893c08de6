"""An empty cell leaves a number alone, and never changes how the other cells are read."""

from datetime import UTC
from itertools import product

import pytest
from tieline.study import InputError
from tieline.study.documents import Source
from tieline.study.forecast.sheet import Notation
from tieline.study.unit_table import is_unit_table, unit_patch

from tests.study.test_forecast import patch
from tests.study.test_forecast_layouts import DAY, MIDNIGHT, numbered, table
from tests.study.test_forecast_meaning import HOUR, NETWORK

STORE = {"discharge_mw": 50, "capacity_mwh": 500, "initial_mwh": 300}
LINE = {"limit_mw": 300, "emergency_limit_mw": 400}
AREA = DAY | {"storage": {"s": STORE}, "network": {"lines": {"l": LINE}}}


def times(minutes, count, first=0):
    return [(MIDNIGHT + k * minutes * HOUR / 60).isoformat() for k in range(first, first + count)]


def dated(column, minutes, *cells):
    rows = zip(times(minutes, len(cells)), cells, strict=True)
    return table(f"time,{column}", *(f"{time},{cell}" for time, cell in rows))


SHEETS = {
    "from one": ("period", [*map(str, range(1, 25))]),
    "from zero": ("period", [*map(str, range(24))]),
    "hours": ("time", times(60, 6)),
    "quarters": ("time", times(15, 8)),
    "blocks": ("time", times(240, 3)),
    "days": ("time", times(1440, 2)),
    "a day's hours": ("Date,Hour", [f"2030-01-31,{k}" for k in range(1, 25)]),
    "a day's half-hours": ("Date,Period", [f"2030-01-31,{k}" for k in range(1, 49)]),
}


@pytest.mark.parametrize(("sheet", "minutes"), [*product(SHEETS, (15, 60))])
def test_a_row_among_blank_ones_means_what_it_does_among_full_ones(sheet, minutes):
    header, rows = SHEETS[sheet]

    def demand(cells):
        text = table(f"{header},demand", *map(",".join, zip(rows, cells, strict=True)))
        return patch(text, DAY, minutes, horizon=MIDNIGHT, zone=UTC)["demand"]

    for k in range(len(rows)):
        try:
            alone = demand(["8" if j == k else "" for j in range(len(rows))])
        except InputError:
            assert sheet != "from zero"
            continue
        assert alone == demand(["8" if j == k else "0" for j in range(len(rows))])


@pytest.mark.parametrize("sheet", ["blocks", "days"])
def test_a_few_long_rows_are_not_taken_for_single_periods(sheet):
    text = table("time,demand", *(f"{time},8" for time in SHEETS[sheet][1]))
    with pytest.raises(InputError, match=r"--row-minutes (240|1440) or --row-minutes 60"):
        patch(text, DAY)


def test_part_of_a_day_does_not_show_its_rows_length_by_ending_at_midnight():
    text = numbered("Date,Settlement Period", "2030-01-31,", range(17, 25))
    with pytest.raises(InputError, match="--row-minutes"):
        patch(text, DAY, zone=UTC, count_from=1)
    found = patch(text, DAY, zone=UTC, count_from=1, row_minutes=30)["demand"]
    assert found[7:13] == [0, 1.5, 3.5, 5.5, 7.5, 0]


@pytest.mark.parametrize(
    ("header", "option"),
    [("Hour", {"row_minutes": 240, "count_from": 1}), ("Hour ending", {"count_from": 0})],
)
def test_an_option_that_contradicts_the_header_is_not_ignored(header, option):
    with pytest.raises(InputError, match=r"--(row-minutes|count-from)"):
        patch(numbered(f"Date,{header}", "2030-01-31,", [9, 13]), DAY, zone=UTC, **option)


@pytest.mark.parametrize("field", LINE)
def test_a_lines_limit_is_the_least_of_its_finer_rows(field):
    found = patch(dated(f"l.{field}", 15, 300, 100, 300, 300), AREA)
    assert found["network"]["lines"]["l"][field][0] == 100


def test_so_is_a_pypsa_lines():
    network = NETWORK | {"start": DAY["start"], "lines": {"l": {"s_max_pu": 1}}}
    assert patch(dated("s_max_pu", 30, 1, 0.5), network)["lines"]["l"]["s_max_pu"][0] == 0.5


def test_a_level_is_never_averaged():
    network = NETWORK | {"start": DAY["start"], "stores": {"s": {"e_min_pu": 0}}}
    for column, area in ("s.minimum_mwh", AREA), ("s.e_min_pu", network):
        with pytest.raises(InputError, match="cannot be averaged"):
            patch(dated(column, 30, 0.1, 0.3, 0.2, 0.2), area)
        assert patch(dated(column, 30, 0.1, 0.1, 0.2, 0.2), area)


@pytest.mark.parametrize(
    ("title", "rows"),
    [
        ("Values are for the next day", dated("demand", 60, 8)),
        ("Values are for the next day", "period,demand\n0,8"),
        ("Forecast for tomorrow", "period,demand\n0,8"),
    ],
)
def test_a_title_that_may_move_the_rows_is_not_skipped(title, rows):
    with pytest.raises(InputError, match="may change what the table means"):
        patch(table(title, rows), DAY, horizon=MIDNIGHT)


def test_dated_rows_need_no_word_on_which_day_tomorrow_is():
    assert patch(table("Forecast for tomorrow", dated("demand", 60, 8)), DAY)["demand"][0] == 8


def measured(text, **notation):
    source = Source("m.csv", text.encode())
    found = unit_patch(source, AREA, Notation(**notation), HOUR, lambda: MIDNIGHT)
    return found.decode()["storage"]["s"]["measured"]


def test_a_footer_of_measurements_is_not_skipped():
    with pytest.raises(InputError, match="line 3"):
        measured("unit;at;level_mwh\ns;31.01.2030 14:00;315\nAll times are UTC;;\n", zone=UTC)


def test_measurements_can_count_from_one():
    assert measured("unit,at,level_mwh\ns,9,315", count_from=1)["at"] == "2030-01-31T08:00:00Z"


def test_a_forecasts_title_does_not_make_it_a_table_of_units():
    text = table("Unit;MW", dated("demand", 60, 8).replace(",", ";"))
    assert not is_unit_table(Source("fc.csv", text.encode()))


def test_a_day_of_half_hours_that_is_filled_until_noon_is_not_one_of_hours():
    rows = (f"2030-01-31,{k},{8 if k <= 24 else ''}" for k in range(1, 49))
    with pytest.raises(InputError, match="--row-minutes"):
        patch(table("Date,Period,demand", *rows), DAY, zone=UTC)


def test_one_blank_row_that_cannot_be_read_does_not_hide_the_others():
    rows = (f"{k},{8 if k == 17 else ''}" for k in range(1, 25))
    with pytest.raises(InputError, match="--count-from"):
        patch(table("period,demand", *rows, "31.01.2030,"), DAY, horizon=MIDNIGHT)
    with pytest.raises(InputError, match="--row-minutes"):
        patch(table(dated("demand", 60, "", 8, ""), "31.01.2030,"), DAY, 15)


def test_an_hourly_column_may_stand_beside_one_of_quarters():
    found = patch(dated("demand,reserves", 15, "8,1", ",2", ",3", ",2", "9,1", *[",1"] * 3), DAY)
    assert (found["demand"][:3], found["reserves"][:3]) == ([8, 9, 0], [2, 1, 0])


def test_the_time_of_an_export_below_a_table_is_no_row():
    found = patch(table(dated("demand", 60, 7, 8, 9), "2030-01-31T00:13Z,"), DAY)
    assert found["demand"][:4] == [7, 8, 9, 0]


@pytest.mark.parametrize("hours", [(8, 10, 12), (18, 42)])
def test_a_sheet_of_all_hours_may_have_numbers_at_even_steps(hours):
    found = patch(dated("demand", 60, *(8 if k in hours else "" for k in range(48))), DAY)
    assert tuple(k for k, mw in enumerate(found["demand"]) if mw) == hours
