# B565: a notice about the kept period hid OUTDATED

**State:** fixed.

**Found by** an independent test of the pages.

**How it showed.** A tie was derated and a run allowed for it, which leaves a quiet LIMIT notice until the present period ends. The limit then rose from 50 to 350 MW, and neither page said OUTDATED.

**Cause.** Any notice about a tie or a shared limit took the place of OUTDATED for it, even one that asks for no run.

**Fix.** Only a breach in an open period does so now (`needsRun`). A tie with a quiet notice is OUTDATED if its change reaches an open period.

**Cost.** Not measured.

**Test.** `test_a_notice_about_the_kept_period_hides_no_later_change` covers a derating, an outage and a shared limit on both pages in Chromium. The outage's case was seen to fail first.
