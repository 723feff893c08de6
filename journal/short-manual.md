# A short manual

The manual had 33 pages and about 70,000 words, and said many things several times. It now has 14 pages and about 29,900.

- **Outline.** Users read the tutorial, daily use, formats, solvers and programming. Administrators read the runbook and
  limits. Evaluators read the guarantees, architecture, method, performance and known issues. `make references`
  generates the commands and the API.
- **The finer rules** went to help texts, proto comments and the docstrings of the adapters, the generator and the
  files' readers, and of the packages `pool` and `connlimit`.
- **Dropped** are history, test campaigns, most of the glossary, and edge cases that the manual no longer describes:
  slots around midnight and clock changes, how a new copy of a folder is judged, and a hung disk's timings.

## Following it

A model that had not read the source ran the README's program, the tutorial, the programming examples and the first
block of solvers.md. It then followed the runbook on 127.0.0.1, with three coordinator replicas and two areas of one:
founding, loading, a run, an absence across a roll, `--back-to`, enrolling and renewing a person, moving a replica, and a
backup and restore. All worked, except that its script admitted the changed card with a wrong fingerprint, which was
refused. It did not try systemd, an upgrade, a rotation or a gateway's restore.

- The tutorial did not explain the warning about a dropped scenario. Its what-if took 77 s on overloaded cores.
- Nothing said how to make a study whose standing votes cover a roll.
- After `party move`, `enrol join` printed "broke off, or called with another code" three times, and then succeeded.
  The likely cause is the other nodes calling the new address.

## Comparing it

Seventeen old pages, on daily use, formats and administration, were compared with the new ones. The others were not.
These facts were put back: `must be upgraded`, starting a node that was enrolled by hand, when a restore needs the
archive, how few versions a filling store keeps, when the coordinator's new card is due, outages within kept periods, the
size of shared limits' lists, `x-booked`, `x-forgotten`, `x-aligned_to_day`, `calls_in_advance`, `missed_final_mwh`, and
the generator's ranges, in its docstring.

## A second attempt, which missed its aim

By `wc -w docs/*.md`, generated pages included, the manual had 34,200 words at 01ec76e4 and 53,300 once the pilot, absence,
real state, prices and meshed grids had their pages. The aim was 26,000, with no promise, limit, format, reason or upgrade step lost. It now has 51,600.

| Change | Words |
|---|---|
| Upgrading gives steps, in place of a table of each change and its step. A release's new steps are included. | 4,158 to 3,192 |
| The mathematics of meshed grids joins the method's page, and both leave tuned numbers to the code. | 4,863 to 4,382 |
| The guarantees, formats, runbook, model files and limits lose repetitions, and gain examples. | 14,067 to 13,620 |

`wc` counts a table's bars as words. Without such marks the whole fell from 50,300 to 48,800.

**What stands in the way is the number of rules.** A search for sentences on different pages that share at least five longer words, and over a third of them in all,
found about 35 pairs outside the upgrade page. Most were a command's name, or a warning that belongs in both places. It cannot find a paraphrase. The generated
pages take 10,400 words, so the aim would leave 15,600 for what now takes 41,200. An example also makes a rule longer: that of a final level's price is easier to act on, but no shorter.

Even this small cut lost facts. Comparing the figures and code names before and after, and reading the words deleted from the guarantees, found eight, which were put back.
Among them was that the coordinator makes no outside equivalent without consent.

Moving rules into docstrings, as above, would meet the count, but a review found that users then had to read the source. We did not repeat it.
The manual will get much shorter only if rules leave the product, or if the upgrade steps from unreleased builds are dropped.

## A third attempt: plainer, and no shorter

This one read every page written by hand, and put rules before their exceptions. It could delete only repetition, mechanism and history. Without the
generated pages and the one on performance, `wc -w` gave 40,386 words before it. Its changes come to 87 words fewer, and fixes that landed meanwhile added 187.

We had guessed that a tenth was repetition. But the earlier cuts had taken nearly all of that, and had left sentences too short to act on. So the words that
were saved went into examples, more of the glossary, and tables of a plan's fields and of held and absent areas. The tutorial, the page on grid models and that on programming were left as they were.

One sentence was false. The guarantees said that a gateway which has lost its plans needs a run from period 0. With times, it enters any run as after a lapse.

### What was cut

- **Readiness.** The leader drafts each of the three runs without storing it. A page asks every second. While a worker reads a new file, its area repeats its last answer, so that the coordinator cannot tell that a file was loaded.
- **Forecasts.** Rows look coarser than a period if four of a column are at equal, longer steps. With periods under an hour three are enough, and so are two that are whole hours apart or are the column's only rows. The message says what to do.
- **The pilot.** For 800 units and 192 quarter-hours, the report took 0.24 s of one core for each version, and 3 s for each day's baseline. In the example, France's import from Germany is 0.74 million of the congestion income.
  After `revise --back-to`, the gateway's own record has a dated measurement, so the new file does not state it.
- **Prices.** Zones agree within three rounds. The joint dispatch takes 60 to 180 rounds on a large, lightly congested grid. A period counts as agreed within 0.3 MW, or 3 MW if an area has nine ties or more. A price has settled if it keeps within 1% for 20 rounds, or 40 after the first hundred.
- **The method.** Branch and price gives up after 2,500 rounds. Firming switches units only in a network of 150 buses or more, and leaves the last 0.2 MW of its lines free if it can, so that a tie's ends mostly meet within 0.05 MW.
  Other grids are firmed to 1 MW if every area has under nine ties. While a large study fixes its units, the test that ends a slow area's plans is repeated on the bands' answers.
- **Replicas.** One that its witnesses confirm after a normal stop gets only the entries that it lacks. One that starts first writes a fence, so that no version can leave the store on the word of a disk that it may since have lost.
- **Trust.** A revocation or retirement counts whatever its card's serial, since an old copy of the party's folder may have used a higher one.
- **Workers.** What-ifs cross the border on a connection of their own, and are slowed while a publishing run's rounds are under 2 s apart. The timetable's slots regain their rank once one is in time. Each solver is forked from a template process, which has loaded Tieline's code and nothing of the operator's.
- **Hundreds of ties.** The first two rounds of `case20758_epigrids`, in 24 areas, took the coordinator 5 s together on an AMD EPYC.

### Finding three places in the code

A model that had not read the source looked for them from the architecture's page and the names alone.

| Where | How it went |
|---|---|
| A version commits | Found at once. The write itself is `decide`, two calls below the function that the page named. |
| Units are rounded | Found at once, although `dive.py` leads and `rounding.py` helps. `area/engines/rungs.py` is a false friend: its rungs are steps in bids, and not those of `method/fix.go`. |
| A plan is carried over | Misled. `rolling.py` has only units and ties, and it took a search for its importers to find `AreaInputs.over_horizon`, which does the whole. The names do not suggest that `absence` picks the plan for every run. |

The page now names those functions. Carried state is still spread over several files of `area/model`.

### The upgrade steps

They were compared, row by row, with their tables at 10058fc6. Every step was there, but three details were not, and were put back: emergency limits come before the consents to an outside equivalent,
`--replace` is only for a tenfold change that is meant, and a group may need access to a plan's file.
