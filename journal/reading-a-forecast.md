# Reading a forecast without guessing

## The problem

The CSV reader took what it recognised, and dropped the rest: the end of a span, a unit, the name of the time's column.
Each drop gave a committed plan with wrong numbers (W211, W212, W215, W216, W249, W250).

## Decisions

- **The time's column is read by a list of plain words.** A list of dangerous words would break fewer files, but it would
  miss `HE`, `bis` and every language that nobody thought of. An unknown word costs one renaming, and a missed one an hour.
- **MWh are not converted to MW.** Whether the energy is that of a row or of an hour would be one more guess.
- **`CET` only checks `--zone`.** People write it both for local time and for a fixed offset.
- **`08:00-09:00` is decided for the whole file.** It is a span if no single zone could have those offsets, and an offset if
  the spans would overlap in one series, and either fit the zone's offset or include a night of over 12 hours (W389).
  Where both remain, a `T` means an offset. Without one, it is a span if a zone is known and the rows join
  up, or last an hour at most and do not have that zone's offset. Anything else is rejected.
- **A constant is remembered in a note, and not by nulls.** In a PyPSA series null already means something, an own solver would
  not know it, and a stated constant is no default. Only the two defaults that follow another field use null. The note has the list's digest, so
  it lapses when a patch replaces the list, and no number is made up.

## What the random forms found

`tests/study/test_forecast_forms.py` writes known numbers in random forms, in six zones and across their changes of the clocks.
The first version of the fix gave another result on 298 of 20,000 seeds. Most of those that were read had local days or blocks written in UTC.
Then 20 were left, and those that were read were all in the Azores. `00:15-01:00` with that zone's own offset had passed for a span, and
the test's own writer had left out the date of a day's end. Of 40,000 unseen seeds, 18,313 were then read rightly, and the rest rejected.
The forms include many that must be: `Hour ending`, MWh and stray quotation marks.

The old reader gave wrong numbers on 553 of the test's 2,000 seeds. None of 120 other ways of saving two forecasts was misread.

## What cannot be known

- Titles above the header are skipped, so a zone or a unit that only a sentence there names is not seen (W390).
- One row such as `2030-01-31 08:00-09:00` is a span, even if it came from Alaska and `--zone` names another place.
