# The daily work in Python

The client could run and read. A script that had a forecast in pandas had to write a file and call the command, because the commands held the logic:
which loader a file needs, whether a name is a unit or a tie, and what a timetable may combine. That is now in `operations.daily`, and `status` is in
`operations.health`. The commands and the client only read arguments and show results.

## How a table reaches the reader

| Option | Verdict |
|---|---|
| Build the reader's `Sheet` from the table. | Not built. Zones, the repeated hour and a row's length are settled before a `Sheet` exists, and measurements have none. Each rule would exist twice. |
| `DataFrame.to_csv`. | Not built. It writes NaN as an empty cell, which loads without a word, and the text `"200"` as a number. `1.234` could be thousands, and the reader takes no exponent of three digits. |
| Check the types, and write CSV that leaves nothing in doubt. | Chosen. Every number is written in full, and each time with its offset. Errors are reworded on the way out, from lines to rows' labels and from options to arguments. |

**NaN is an error** in a table of series, although an empty cell is none. People leave a cell empty on purpose, but pandas makes NaN whenever two indexes differ.
**An index of numbers must be named `period`,** since every table that has lost its times has one from 0.

The check drives twin clusters, one by commands and one from Python. It compares their stored files byte for byte, and their schedules with one worked out by hand.

## Times

Seconds for a call, as the range of three, alternating with the command. Two cores of a shared AMD EPYC also ran the cluster, with three replicas in each group.
The command's time includes its start, and the client's does not.

| Call | 8 units, 24 periods: client | Command | 800 units, 192 periods: client | Command |
|---|---|---|---|---|
| A forecast of demand | 0.06-0.10 | 0.7-1.0 | 0.3-0.4 | 1.1-1.3 |
| A series for every unit | 0.05-0.06 | 0.7-1.1 | 4.4-6.4 | 5.1-5.5 |
| A measurement of every unit | 0.04-0.06 | 0.8-0.9 | 0.9-1.1 | 1.7-1.8 |
| A tie's limits | 0.03-0.05 | 0.8-1.0 | 0.05-0.06 | 0.9-1.0 |
| A unit's outage | 0.06 | 0.7-1.0 | 0.4-0.6 | 1.0-1.4 |
| `files` | 0.05-0.09 | 0.7-1.0 | 0.12-0.14 | 1.0 |

The widest table has 153,600 cells, and there the client gains nothing. The commands raise the garbage collector's threshold, which a library must leave alone.
Whether that is the cause was not measured.

## What a revision says

`revise --back-to` named a measurement as changed although it still counted (B1611). So did any whole file that left one out, and any patch on a measured unit.
The comparison saw only the two files, and the gateway keeps dated measurements in a record of its own. `revise` now leaves those out of the old file before it compares.
A withdrawal is still named, in a scenario too. To state the measurement again in the new file was not tried: it need not fit the earlier revision's unit.

## What an independent test found

Over 100 odd tables and arguments were given to a cluster of three replicas. They were read as the manual says or rejected, also where the clocks change, except for these:

- **W1800, fixed.** The index's name was replaced by `time`. So a table that pandas had read from a file headed `Hour ending` loaded an hour late, although `revise` rejects that file. The name is now the header.
- With `row_minutes=1440`, a single row lasts 24 hours on a day of 25 if its index has the dtype `object`, from which no zone is taken.
- With `skip_nan=True`, an hour whose last three quarters are NaN gets the first quarter's number, if every row that has a number is on the hour.
- A `numpy.timedelta64` for an outage's `since` raises `TypeError`, and not `BadRequestError`.
