"""Numbered hours, rows of other lengths than a period, and titles in words."""

from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytest
from tieline.study import InputError

from tests.study.test_forecast import BERLIN, patch
from tests.study.test_forecast_meaning import hours_set

NEW_YORK = ZoneInfo("America/New_York")
MIDNIGHT = datetime(2030, 1, 31, tzinfo=UTC)
DAY = {"start": "2030-01-31T00:00Z", "time_periods": 96, "demand": 0, "reserves": 0}


def table(header, *rows):
    return "\n".join([header, *rows])


def numbered(header, prefix, numbers):
    """The k-th row has k MW, from 1."""
    return table(f"{header},demand", *(f"{prefix}{n},{k}" for k, n in enumerate(numbers, 1)))


def rising(first, count):
    return {first + k: k + 1 for k in range(count)}


@pytest.mark.parametrize(
    ("header", "prefix"),
    [
        ("Date,Hour", "2030-01-31,"),
        ("Datum,Stunde", "31.01.2030,"),
        ("Date,Period", "2030-01-31,"),
        ("Year,Month,Day,Period", "2030,1,31,"),
        ("Day,Month,Year,Hour", "31,01,2030,"),
    ],
)
@pytest.mark.parametrize("first", [0, 1])
def test_a_whole_day_shows_how_its_hours_count(header, prefix, first):
    text = numbered(header, prefix, range(first, first + 24))
    assert hours_set(text, "2030-01-30") == rising(23, 24)
    with pytest.raises(InputError, match=r"not one of that day|right --count-from"):
        hours_set(text, "2030-01-30", count_from=1 - first)


@pytest.mark.parametrize("hours", [range(7, 19), range(1, 24), [14]])
def test_part_of_a_day_does_not(hours):
    text = numbered("Date,Hour", "2030-01-31,", hours)
    with pytest.raises(InputError, match="--count-from 0 or --count-from 1"):
        hours_set(text, zone=UTC)
    for first in (0, 1):
        assert hours_set(text, zone=UTC, count_from=first) == rising(hours[0] - first, len(hours))


def test_an_hour_that_is_named_by_its_end_counts_from_one():
    assert hours_set("Date,Hour Ending,demand\n2030-01-31,15,1", zone=UTC) == {14: 1}


@pytest.mark.parametrize(
    ("day", "eve", "hours", "first"),
    [
        ("2030-10-27", "2030-10-26", range(1, 26), 22),
        ("2030-10-27", "2030-10-26", [0, 1, 2, *range(2, 24)], 22),
        ("2030-03-31", "2030-03-30", range(1, 24), 23),
        ("2030-03-31", "2030-03-30", [1, 2, *range(4, 25)], 23),
    ],
)
def test_a_day_on_which_the_clocks_change_is_numbered_through_or_by_the_clock(
    day, eve, hours, first
):
    assert hours_set(numbered("Date,Hour", f"{day},", hours), eve) == rising(first, len(hours))
    for wrong in (range(1, 25), range(8, 12)):
        with pytest.raises(InputError, match="clocks change"):
            hours_set(numbered("Date,Hour", f"{day},", wrong), eve, count_from=1)


def test_a_numbered_period_has_the_length_that_fills_its_day_or_that_is_stated():
    def periods(count):
        return numbered("Year,Month,Day,Period", "2030,1,31,", range(1, count + 1))

    assert hours_set(periods(288), zone=UTC) == {k: 12 * k + 6.5 for k in range(24)}
    for count, minutes in ((12, 60), (48, 60), (24, 15)):
        with pytest.raises(InputError, match="--row-minutes"):
            patch(periods(count), DAY, minutes, zone=UTC, count_from=1)
    assert hours_set(periods(48), zone=UTC, row_minutes=30) == {k: 2 * k + 1.5 for k in range(24)}


@pytest.mark.parametrize("numbers", [range(1, 25), range(13, 25), range(1, 4), range(3, 5)])
def test_periods_that_may_count_from_one_are_not_shifted(numbers):
    text = numbered("Period", "", numbers)
    with pytest.raises(InputError, match="--count-from 0 or --count-from 1"):
        hours_set(text, horizon=MIDNIGHT)
    for first in (0, 1):
        found = hours_set(text, horizon=MIDNIGHT, count_from=first)
        assert found == rising(numbers[0] - first, len(numbers))


@pytest.mark.parametrize("numbers", [range(25), range(7, 19), [1]])
def test_other_periods_count_from_zero_as_in_every_command(numbers):
    found = hours_set(numbered("period", "", numbers), horizon=MIDNIGHT)
    assert found == rising(numbers[0], len(numbers))


def at(*clocks):
    return table("time,demand", *(f"2030-01-31T{c}Z,{k}" for k, c in enumerate(clocks, 1)))


QUARTERS = "00:00", "00:15", "00:30", "00:45"


def test_rows_that_are_finer_than_a_period_are_averaged():
    assert hours_set(at(*QUARTERS, "01:00", "01:15", "01:30", "01:45")) == {0: 2.5, 1: 6.5}
    spans = "2030-01-31 01:00 - 01:15,100", "2030-01-31 01:15 - 02:00,200"
    assert hours_set(table("time,demand", *spans)) == {0: 175}
    assert patch(at("00:00", "00:10", "00:20"), DAY, 15)["demand"][:3] == pytest.approx(
        [4 / 3, 8 / 3, 0]
    )


@pytest.mark.parametrize(
    "clocks",
    [QUARTERS[:3], (*QUARTERS[1:], "01:00"), (*QUARTERS, "01:00"), ("00:00", "00:15", "00:45")],
)
def test_part_of_a_period_does_not_stand_for_all_of_it(clocks):
    with pytest.raises(InputError, match=r"line \d.*only part of the 60 minutes"):
        hours_set(at(*clocks))


def test_a_level_is_not_averaged():
    lake = {"storage": {"lake": {"capacity_mwh": 9, "discharge_mw": 1}}}
    with pytest.raises(InputError, match=r"minimum_mwh.*cannot be averaged"):
        patch(at(*QUARTERS).replace("demand", "minimum_mwh"), DAY | lake)


@pytest.mark.parametrize(
    ("text", "minutes"),
    [
        (at(*QUARTERS, "01:00", "02:00"), 15),
        (at("00:00", "01:00", "01:15"), 15),
        (at(*QUARTERS, "01:00", "01:30", "02:00"), 15),
        (at("00:00", "01:00", "02:00", "03:00", "06:00", "09:00", "12:00"), 60),
        (
            table(
                "time,demand,reserves",
                *(f"2030-01-31T0{h}:{m:02}Z,{'' if m else 9},1" for h in (0, 1) for m in (0, 15)),
            ),
            15,
        ),
    ],
)
def test_coarser_rows_in_any_stretch_or_column_do_not_change_just_their_first_period(text, minutes):
    with pytest.raises(InputError, match=rf"line \d, demand.*--row-minutes {minutes}"):
        patch(text, DAY, minutes)
    assert patch(text, DAY, minutes, row_minutes=minutes)


def test_a_gap_among_quarter_hours_keeps_its_old_numbers():
    text = at(*QUARTERS, "01:00", "01:30", "01:45", "03:00", "03:15")
    assert patch(text, DAY, 15)["demand"][:14] == [1, 2, 3, 4, 5, 0, 6, 7, 0, 0, 0, 0, 8, 9]


def july(title, header="time,demand"):
    return hours_set(f"{title}\n{header}\n2030-07-15 09:00,1", "2030-07-15", zone=NEW_YORK)


@pytest.mark.parametrize(
    "title",
    [
        "All times are Eastern Standard Time",
        "All times are EST",
        "Central European Time",
        "Coordinated Universal Time",
        "Mitteleuropäische Zeit",
        "Heure de Paris",
        "Load (CPT)",
        "times in cet",
        "US/Pacific",
        "Timezone: +00:00",
        "Offset -05:00",
        "No daylight saving",
        "Pacific",
        "Load forecast (CENTRAL)",
        "Hours in London",
        "zulu",
    ],
)
def test_a_title_that_speaks_of_times_needs_the_zone_in_the_header(title):
    with pytest.raises(InputError, match=r"line 1.*New_York.*`time \(UTC\)`"):
        july(title)
    assert july(title, "time (UTC-5),demand") == {14: 1}


@pytest.mark.parametrize(
    "title",
    [
        "Load in megawatt-hours",
        "Megawatt hours",
        "gigawatts",
        "Last in Megawattstunden",
        "in 1000 MW",
        "MW x 100",
        "Thousands of MW",
        "p.u.",
        "Load in % of peak",
        "Unit: GJ",
        "Energy per quarter-hour",
        "kVA",
        "Load (MVA)",
        "Load in GJ",
        "in tens of MW",
        "Load / 1000",
    ],
)
def test_a_title_that_speaks_of_units_needs_the_unit_in_the_header(title):
    with pytest.raises(InputError, match=r"line 1.*`demand \[MW\]`"):
        july(title)
    assert july(title, "time,demand [MW]") == {13: 1}


@pytest.mark.parametrize("title", ["Period end times", "Timestamps mark the end", "HE"])
def test_a_title_that_speaks_of_ends_needs_a_header_that_speaks_of_starts(title):
    with pytest.raises(InputError, match=r"line 1.*each row begins"):
        july(title, "time (UTC),demand")
    assert july(title, "start (UTC),demand") == {9: 1}


@pytest.mark.parametrize(
    "title",
    [
        "Load forecast",
        "Day-ahead hourly forecast for the bidding zone North, 2030-07-15",
        "NET LOAD FORECAST (DRAFT)",
        "Real-time time series, in megawatts",
        "All times are local",
        "Eastern",
        "Load at 380 kV",
        "Time zone: America/New_York",
        "Times are in EDT. Unit: MW",
        "Unit commitment with a farm of 120 MW",
        "Prévision de consommation",
        "North report, 10 July 2030",
        "# Source: demand model v2.1",
        "Weekend of the week ending 21 July",
        "```csv",
        "Export time: 2030-07-14 08:00",
    ],
)
def test_a_harmless_title_is_read(title):
    assert july(title) == {13: 1}


def test_a_zones_short_name_is_held_against_the_zone_given():
    text = "{}\ntime,demand\n2030-07-15 09:00,1"
    with pytest.raises(InputError, match=r"line 1.*Eastern.*Berlin"):
        hours_set(text.format("Eastern"), "2030-07-15")
    assert hours_set(text.format("Paris"), "2030-07-15") == {7: 1}


@pytest.mark.parametrize(
    "title",
    [
        "Horário de Brasília",
        "負荷 (万キロワット)",
        "Fim do período",
        "Мощность, ГВт",
        "Load (\N{PER MILLE SIGN})",
        "Shifted 01:00",
        "Exported 2030-07-14 08:00 kilowatt-timer",
        "Forecast by Acme",
    ],
)
def test_a_title_in_unknown_words_is_skipped_only_once_the_facts_are_stated(title):
    for header in (
        "time,demand",
        "time (UTC-4),demand [MW]",
        "start,demand [MW]",
        "start (UTC-4),demand",
    ):
        with pytest.raises(InputError, match=r"line 1.*--ignore-titles"):
            july(title, header)
    assert july(title, "start (UTC-4),demand [MW]") == {13: 1}
    text = f"{title}\ntime,demand\n2030-07-15 09:00,1"
    assert hours_set(text, "2030-07-15", zone=NEW_YORK, ignore_titles=True) == {13: 1}


def test_rows_with_offsets_and_ends_state_their_own_times():
    text = "Fim do período\ntime,demand [MW]\n2030-01-31T14:00Z/2030-01-31T15:00Z,1"
    assert hours_set(text) == {14: 1}


@pytest.mark.parametrize("zone", [BERLIN, None])
@pytest.mark.parametrize("day", ["2030-01-31", "2030-07-15"])
def test_an_abbreviation_may_come_with_its_offset(day, zone):
    assert hours_set(f"time CET (UTC+1),demand\n{day} 14:00,1", day, zone=zone) == {13: 1}


def test_a_header_with_both_seasons_follows_the_zone_and_one_that_is_at_odds_is_rejected():
    row = ",demand\n2030-07-15 14:00,1"
    assert hours_set(f"time CET (UTC+1) / CEST (UTC+2){row}", "2030-07-15") == {12: 1}
    for header in ("time CET/CEST (UTC+1)", "time CET (UTC+2)", "time CET (UTC)"):
        with pytest.raises(InputError, match="time CET"):
            hours_set(header + row, "2030-07-15")


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("", "is empty"),
        ("time,demand\n", "no rows below its header"),
        ("time,demand\n47514.58333,1", "line 2, time.*'47514.58333'.*format.*as dates"),
        ("time,demand\n2030-01-31 14:00 (CET),1", r"line 2, time.*\(CET\)' is not when"),
        ("Date,time,demand\n2030-01-31,14.00,1", "line 2.*14.00' is not when"),
        ("time,demand\n2030-01-31 13:59:59.999,1", "line 2, time.*999' is not when"),
        ("hour,demand\n1,1", "line 2, hour.*date"),
        ("time,demand\n2030-01-31 14:00,1\n2030-01-31 1", "line 3.*fewer cells"),
    ],
)
def test_a_refusal_names_its_cause(text, words):
    with pytest.raises(InputError, match=words):
        hours_set(text)


@pytest.mark.parametrize("footer", ["```", "End of report", "Source: ours"])
def test_a_footer_needs_no_separator(footer):
    assert hours_set(f"time,demand\n2030-01-31T14:00Z,1\n{footer}") == {14: 1}
