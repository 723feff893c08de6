# Forecasts in CSV, delivery days, and the OpenAPI description

An operator had to splice three new hours into whole series, and got documents of 48 hours from midnight UTC, all at
revision 1. The options below were weighed by argument, unless figures are given.

## Forecasts

The client turns the CSV file into a merge patch on the revision that it has read, so the gateway and all checks are unchanged.

`csv.Sniffer` and pandas would guess where a wrong guess is silent: `2.100`, `01/02/2030`, the repeated hour in October.
Instead each reading is tried on the whole file. If two survive and differ, the command asks for an option. Hourly rows on
a grid of quarter-hours are such a doubt too, since they would change only each first quarter.

The first draft took the row above the first dated one for the header. A first row with a mistyped time would then have
been the header. Now the header is the first row that names a series.

Of 57 re-saved forms of one file, 38 gave the same patch, three differed because numbers had been removed, and 16 were
rejected. None was misread. A column of remarks is among those rejected, because a misspelt series looks the same: it can be
marked with `x-`. Spreadsheets' serial dates, a row of units and accountants' negatives are rejected too.

An area's file without a `start` takes no times. Its series recur daily, so one day's forecast would apply to every day.

## Delivery days

Berlin's day begins at 22:00 or 23:00 UTC, and after the roll at noon the latest version no longer has those hours. Cutting
one version would fail for half of each day, so a day is joined from the last versions that had each hour.

A revision must rise, be the same whoever exports it, and stay under 1,000. The version's number passes 999 in ten days,
and a stored counter would differ between clients. So it counts the versions that have planned the day's end, about 200
at a run every quarter of an hour. The cost is a listing of the versions back to that day, 100 a call. Whole versions
keep their own documents at revision 1, as programs expect.

## OpenAPI

A short script writes it from the protos. Generators for Connect exist, and were not tried: we needed `"Infinity"` and
`"NaN"` as numbers, our own header, and none of the nodes' calls. The test sends every described field to a live daemon and
checks each reply. It found that the first description let two fields of a `oneof` be given together.

## A second reader

A forecast in Berlin time added two days across the change of clocks in October. After five rolls, a `--back-to` and archiving, each of four exports of that
day had 100 quarter-hours, equal to those picked from the versions by a separate script. A scenario from a CSV file holds whole series, so it hides later
forecasts of them, and is refused by name once periods are added. The manual now says so.

With 800 units, 100 buses and 192 periods, on shared cores, `revise` took 0.9 s for one column and 2.9 s for 800, and `export --day` 0.6 s.
