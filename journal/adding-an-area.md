# Adding an area

## The problem

The areas were fixed by the first run, for a good reason. An area that holds no undecided plan answers "the
latest version" alone, because nothing commits without it. A new gateway holds no plan either, and would have
answered "version 0" while the others were at 700.

## Options

| Option | Against it |
|---|---|
| Stop taking runs, let the open ones end, then switch | A day-ahead run can be open for hours, and intraday runs may not wait. |
| An area counts from when the grid is loaded; runs accepted earlier may still commit without it | Version n has the area and n+1 does not. Its neighbours would be left with flows on a tie that has no other end. |
| Refuse the runs that were accepted earlier | A miss, for an administrative reason. |
| **A version has at least the areas of the one before** | Chosen. |

That is one rule, in one pure function of the submitted grid and the base version (`areasAfter`). A run that is
overtaken by an area's first version takes the area in and negotiates again, as it would for a new past. An area
knows that it is needed once it has installed a version in which it had a part; until then it asks. There is no
new record at the coordinator and no moment of switching, and a mistake can be undone until the first version.

Two things needed nothing. A warm start that lacks a tie was already given up, and a past that lacks a tie was
already read as zero, both for scenarios. An intraday run leaves a new area out, because inventing a past for it
would break "earlier periods stay exactly as they were".

## What failed

`TestSchedulesWithANewArea` adds an area in the middle of the usual storm. It found three faults of mine.

| Seed | What happened | Now |
|---|---|---|
| 2 | The larger grid was loaded just as the very first run was accepted, and that run was refused. Every later run was then bad input. | Until a version exists, a run gets the first run's areas. |
| 1467 | The coordinator was restored from a backup older than any run, so it did not know the members and asked for everybody's vote. The outsider had none, and it waited for ever. | With no known members, a version needs any second area's word. |
| 3755 | The newcomer took part in the first run and so thought itself a founder. The coordinator was restored to before that, and committed without it. It answered 0 after 1 had been seen. | An area that is asked to help a restore, and has no version, stops counting itself a founder. |

The founder's shortcut behind the last one exists only because an older story, rightly, has an area answer alone
at version 0 after a what-if. We had first dropped that ability as unavoidable.

Two failures were the new test's own: it gave up loading the area's file at the first store error, and it audited
the newcomer in the middle of an outage that it had injected itself, since no run had to wait for that area.
After these, 30,000 seeds pass (`go test ./internal/testonly/sim -run NewArea -schedules 150000`).

By reading, not by a seed: a restored coordinator asked only the areas of its backup. A newcomer can be the only
one to have heard of a version, so it now asks every area that is trusted, and the trust file is not in the backup.
