# W9: PyPSA plans that PyPSA would reject

**State:** fixed, all six cases.

**How it showed.** A budget forgot a tripped unit (a), and all that lay more than a horizon back (b). Rolls cut a minimum down time short (c). A store
that was added or repaired came back empty (d). The snapshots' times (e) and the buses' carriers (f) were ignored.

**Cause.** The adapter worked the past out again from one horizon of series and from today's components. A plan has zeros where a component did not exist,
and those were taken for its state.

**Fix.** `adapter/pypsa/history.py` puts counters in the plan: each budget's use and total, each generator's time on or off, and which stores exist. They go on while the file
lacks a component. The check rejects a plan whose counters no longer fit the file, so a kept plan cannot carry stale ones. If a budget's use is not known back to the file's start,
the file is rejected with what to do. `write_area` rejects (e) and (f).

**Tests.** The first six in `tests/adapter/test_past.py`, and two in `test_pypsa.py`.

**Cost.** A plan has one more series for each generator, two for each store, and three for each budget. Earlier builds' plans have no counters, so periods that they planned are counted as
before, from one horizon and today's components. A store loses nothing by standing while the file lacks it, since its rate is then not known.

**A second reader** revised a budget, dropped it for a run and brought it back across rolls. It was kept exactly.

**A third reader** wrote 190 random networks with most of the supported attributes and some others. `write_area` rejected 30 for an unsupported attribute. For 154 the adapter's plan passed
its check and cost what PyPSA's own optimum did, and neither found a plan for the other 6. These were single horizons without ties.
