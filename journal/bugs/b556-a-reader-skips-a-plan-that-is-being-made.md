# B556: a reader passed over the plan of an area that was back, but still planning

**Found by** an independent test of the exports, on a real cluster.

**How it showed.** An area lost a unit while it was cut off, and returned before it had planned again. Its operator's `schedule --follow --out` wrote the missed version without the area's own plan,
warned that the area was absent, and went on. The plan existed some seconds later.

**Cause.** The client gave an area that a version names as absent 3 s for its plan, and took any delay for a lasting absence.

**Fix.** An area is back once its gateway serves that version's schedule. Its plan is then awaited like any other. A reader that has the schedule from that gateway does not ask again, so a failover cannot pass for an absence.

**Test.** `tests/client/test_absent_plans.py`.

**Cost.** One more read for each absent area. If the plan outlasts the client's patience, a plain `--out` now fails with status 4, where it wrote a folder without that plan.
