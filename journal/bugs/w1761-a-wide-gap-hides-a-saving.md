# W1761: a wide gap hid a unit that could now run

**Found by** [the independent record](../the-independent-record.md). **State:** fixed.

**How it showed.** After a tie was widened or a minimum lowered, a study that is not tiny kept its flows and missed up to a tenth of the value traded.

**Cause.** The old plans were valid, and the relaxation did not notice the change. The coordinator could not tell that from a repeated run.

**Fix.** [An update is judged on today's files](../updates-on-todays-files.md). That also ends B1690, in which an unchanged run with a gross gap searched again.

**Test.** `test_an_update_starts_a_unit_that_now_fits`, which was expected to fail with other trade.

**Cost.** After any change, a study with a wide gap searches as a first run does.
