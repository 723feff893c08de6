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
