# L327: after an upgrade from eb95a54, a load ended a recorded trip

- **Found by** an independent test of the operator's tools.
- **How it showed.** The first load of an unedited folder stopped. `--replace` then ended the trip, and the broken unit was
  committed at 300 MW.
- **Cause.** That format kept recorded outages among the file's own, which any later `outages` replaces.
- **Fix.** The store cannot tell the two apart, so the migration makes them all recorded. The first file with `outages`
  takes back those that it states. An unedited folder thus loads without a conflict. If its own outage was edited before
  that load, the earlier one stays until `outage --over`.
- **Not covered.** A store that an earlier release has already upgraded from eb95a54.
- **Test.** `tests/upgrade/test_mixed_outages.py`.
