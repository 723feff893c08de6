# B637: slots that were missed in a long outage raised no alert

**State:** fixed.

**Found by** an independent test of the operator's tools, with a real Prometheus.

**How it showed.** The coordinator was down for 16 minutes and missed 15 slots. Its counter said 15, but `TielineSlotMissed` stayed silent.

**Cause.** `increase()` needs an earlier sample in its window. The new leader counts the missed slots before its first scrape, so the window had only the final value.
A shorter outage was silent too if the counter came back with the value that it had before. `TielineRunRefused` had the same form.

**Fix.** Both alerts also fire if the counter is above zero in a process that is under 15 minutes old, by `process_start_time_seconds`.

**Not chosen.** `counter > 0 unless counter offset 15m` would report old counts again after every gap in the scrapes, and miss a counter that returns to its old value.

**What is still silent.** A count is lost if Prometheus cannot scrape the node in its first 15 minutes. The slots that a restore passes over are not counted,
since the lost coordinator may have committed them. The runbook's restore has the operator check the timetable.

**Cost.** A site that has copied the rules must copy them again.

**Test.** `test_what_a_node_counts_before_its_first_scrape_raises_an_alert`, with `promtool`.
