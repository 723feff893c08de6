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

- What a title means. The next section has the rule for those.
- One row such as `2030-01-31 08:00-09:00` is a span, even if it came from Alaska and `--zone` names another place.

## The second round: fewer guesses in no more lines

Field trials found three more silent misreads: hourly rows among quarter-hours (W701), titles in words (W702) and periods from 1 (W715).
The first two were left by earlier fixes. [W390](bugs/w390-zone-in-a-title.md) had taught the reader a list of abbreviations, so it
missed `Eastern Standard Time`. The question about coarse rows took one common divisor over the whole file, so one quarter-hour hid all the hours.
[W211](bugs/w211-span-read-as-an-offset.md) and [W389](bugs/w389-overlapping-spans-read-as-offsets.md) had grown five functions for one dash, which are now one.

**Titles.** Three rules were weighed, and the third was built.

| Rule | Verdict |
|---|---|
| Skip titles only if the header states the zone and the units | No vocabulary at all, but it rejects `Load forecast`. |
| Allow only known words, as in the time's header | Rejects every company's name. |
| A line that speaks of times, ends or units at all needs a header that settles it | It looks for the subject, such as `time` or `watt`, and not for each zone or unit. |

It is still a list of words. Of 53 further titles, tried once afterwards, it wrongly rejected five harmless ones, such as `SITE: CAT HILL`, and skipped nine that
could matter. Seven of those 14 were then mended. `Eastern`, `kVA`, `MVA` and `in tens of MW` are still skipped. The check on a tenfold demand is the second net.
A title's `EST` in July is now rejected, as a header's always was.

**Counting from 1.** To ask whenever a file lacks 0 would be safest, but `period` is documented to count from 0, and intraday updates begin anywhere.
So that column asks only if it begins with 1 or ends with a day. A file of periods 7 to 18 that was meant from 1 is still read from 0. Hours of a date
have no documented meaning, so there the reader tries both, and asks if both fit. On a day when the clocks change, some operators number the hours through and some
by the clock. Only a whole day shows which.

**Finer rows** must fill their period. That also catches times that mark the ends of quarter-hours, since their first period lacks a quarter.

**Evidence.** Of 89 new cases, 73 failed before, some only for want of the new option. Of 15,000 unseen seeds of the random forms, 7,020 were read rightly and the rest rejected. Five layouts were saved
in 240 other ways, and none was misread. The reader had 1,108 lines before, and has no more now. The first draft had 1,229.

**A wrong turn.** A footer was allowed to lack separators. The random forms at once showed that a stray quotation mark then turned the last row into a footer.

## Saying what changed

A forecast in GW turned a tie round without a word (B711). A rule on the changed periods alone would reject an honest spike in one hour, and one on whole days alone would miss
three hours in GW. So a day's total counts from tenfold, and the changed periods' from 300 to 3,000 times. A file whose demand was 0 has no scale to slip from.

## Titles again: what no rule can settle

`Eastern`, `kVA`, `MVA` and `in tens of MW` were still skipped. Only two rules leave no silent case: to skip no title, or to allow only known
words. Both reject `North report`, and a harmless title has to be read. `Eastern` is itself a zone in one file and a region in the next.
So the rule stayed, and its lists became shapes. A word that ends a zone's name under `US`, `Canada`, `Europe` or `Etc` in the tz database is held against
`--zone`. The whole database would have rejected `North`, `West`, `Easter` and `Christmas`. A unit is any prefix before `W`, `V` or `J`, and the series' own unit
excuses nothing after `of`. The price is that `Central forecast` needs a zone in its header. A title in another language is still skipped (W1020).
The reader still has 1,108 lines.

## Titles at last: only known words are skipped (W1020)

A list of dangerous words fails silently, and a list of harmless ones fails with a question. So the lists were turned round, as for the time's header.
Each word is plain, or is known to bear on one fact (the zone, the unit or the rows' beginnings), or is unknown and may bear on all three. The header has to state those facts.
What had stood against this was a company's name. `--ignore-titles` now lets the operator say that the lines change nothing, without editing the file.
To skip no title at all would need no vocabulary, but would reject `Load forecast` in every script that works today.

Three patterns that looked for sentences went. A time of issue had been any word in `-ed` before a clock time, with whatever followed it, so `Shifted 01:00` was skipped. It now has a list of verbs.
Four of the tests' harmless titles now need the header or the option, such as `région Est` and `at 50% confidence`. Plain words could still be made to say something, as `Values are for the next day` does.
