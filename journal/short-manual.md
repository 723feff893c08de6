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
