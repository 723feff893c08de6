"""Known numbers at known instants, in random forms. A reading gives those, or a rejection."""

import random
from collections import Counter
from datetime import UTC, datetime, timedelta
from itertools import pairwise
from typing import Any
from zoneinfo import ZoneInfo

from tieline.study import InputError

from tests.study.test_forecast import patch

# Each zone with the days on which its clocks change, and with one whose day could be its month.
DAYS = {
    "Europe/Berlin": ("2030-03-31", "2030-10-27", "2030-02-03"),
    "Europe/London": ("2030-03-31", "2030-10-27", "2030-07-06"),
    "America/New_York": ("2030-03-10", "2030-11-03", "2030-01-31"),
    "Atlantic/Azores": ("2030-03-31", "2030-10-27", "2030-01-31"),
    "America/Anchorage": ("2030-03-10", "2030-11-03", "2030-01-31"),
    "Australia/Sydney": ("2030-04-07", "2030-10-06", "2030-01-31"),
}
DATES = "%Y-%m-%d", "%d.%m.%Y", "%d.%m.%y", "%d/%m/%Y", "%m/%d/%Y", "%d-%b-%Y"
CLOCKS = "%H:%M", "%H:%M", "%H:%M:%S", "%I:%M %p"
REMARKS = "", "", "cold", '"wet; windy"', '"two\nlines"', '12" of snow', "2030-01-01T00:00Z"
STRAY_QUOTES = '"', '"cold'
KINDS: dict[str, Any] = {
    "demand": ({"reserves": 0}, ("demand",)),
    "town": ({"solver": "pypsa"}, ("loads", "town", "p_set")),
    "plant.load_mw": ({"solver": "ours:Solver"}, ("plant", "load_mw")),
}


def boundaries(chance, zone, minutes):
    """When each row begins, and when the last ends. Long rows follow the local clock."""
    day = datetime.fromisoformat(chance.choice(DAYS[zone.key])).replace(tzinfo=zone)
    step, first = timedelta(minutes=minutes), chance.randint(-2, 0 if minutes > 60 else 10)
    steps = range(first, first + chance.choice([2, 2, 3, 4] + [12] * (minutes < 1440)))
    origin = day if minutes > 60 else day.astimezone(UTC)
    return [(origin + k * step).astimezone(UTC) for k in steps]


def time_cells(chance, zone, spans):
    """The header's cells, each row's, and whether the rows say when they end."""
    date, clock = chance.choice(DATES), chance.choice(CLOCKS)
    style = chance.choice(["local", "local", "offset", "span", "span", "utc", "ending", "winter"])
    joint = chance.choice(["\0", " ", "T" if date == DATES[0] and style != "span" else " "])
    dash, january = (
        chance.choice(["-", "-", " - ", "\N{EN DASH}"]),
        datetime(2030, 1, 1, tzinfo=zone),
    )

    def cells(begins, ends):
        shown = (ends if style == "ending" else begins).astimezone(UTC if style == "utc" else zone)
        if style == "winter":  # Some systems keep one offset all the year.
            shown = begins + zone.utcoffset(january)
        text = shown.strftime(clock)
        if style == "offset":
            text += shown.isoformat()[-6:]
        if style == "span":
            is_day = ends - begins > timedelta(hours=22)
            text += dash + ends.astimezone(zone).strftime(f"{date} {clock}" if is_day else clock)
        return f"{shown.strftime(date)}{joint}{text}".split("\0")

    notes = {"utc": " (UTC)", "ending": " ending", "winter": f" ({january.tzname()})"}
    name = chance.choice(["time", "Hour", "Zeit"]) + notes.get(style, "")
    return ["Date"] * (joint == "\0") + [name], [cells(*span) for span in spans], style == "span"


def is_read(seed):
    chance = random.Random(seed)
    zone, minutes = ZoneInfo(chance.choice([*DAYS])), chance.choice([15, 60])
    row_minutes, period = (
        chance.choice([minutes, minutes, 60, 240, 1440]),
        timedelta(minutes=minutes),
    )
    spans = [*pairwise(boundaries(chance, zone, row_minutes))]
    start, periods = spans[0][0] - timedelta(days=1), timedelta(days=6) // period
    expected, numbers = [0.0] * periods, [chance.randint(1, 9000) / 4 for _ in spans]
    for (begins, ends), mw in zip(spans, numbers, strict=True):
        for k in range((begins - start) // period, (ends - start) // period):
            expected[k] = mw

    column, unit = chance.choice([*KINDS]), chance.choice(["", "", "", " [MW]", " (MW)", " [MWh]"])
    delimiter, (header, rows, has_ends) = chance.choice(";;\t,"), time_cells(chance, zone, spans)
    marks = str.maketrans(".,", ",." if delimiter == ";" else ".,")
    form = "" if delimiter == "," else chance.choice(["", ",", ".3f"])
    remarks, where = REMARKS + STRAY_QUOTES * (chance.random() < 0.2), chance.randint(0, 3)
    header.append(column + unit)
    header.insert(where, "x-remark")
    for row, mw, (begins, ends) in zip(rows, numbers, spans, strict=True):
        number = mw * ((ends - begins) / timedelta(hours=1)) if "MWh" in unit else mw
        row.append(format(number, form).translate(marks))
        row.insert(where, chance.choice(remarks))
    lines = ["Forecast", ""] * chance.randint(0, 1) + [*map(delimiter.join, [header, *rows])]
    text = chance.choice(["\n", "\r\n"]).join(lines)

    fields, path = KINDS[column]
    series: object = [0] * periods
    for key in reversed(path[1:]):
        series = {key: series}
    area = {"start": start.isoformat(), "time_periods": periods, path[0]: series, **fields}
    length = None if has_ends or row_minutes == minutes else row_minutes
    try:
        found = patch(text, area, minutes, zone=zone, row_minutes=length)
    except InputError:
        return False
    for key in path:
        found = found[key]
    assert found == expected, f"seed {seed}, in {zone} with rows of {length} minutes:\n{text}"
    return True


def test_a_forecast_is_read_rightly_or_rejected():
    outcomes = Counter(map(is_read, range(2000)))
    assert outcomes[True] > 700
