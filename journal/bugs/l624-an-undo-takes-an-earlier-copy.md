# L624: undoing an upgrade went back to before an earlier one

**Found by** an independent test of the operator's tools.

**How it showed.** After a second upgrade was called off, the latest version fell from 5 to 2. An outage was gone, and version 3 was committed a second time.

**Cause.** The runbook's undo takes `before-upgrade` wherever it exists, and deleting it was optional. It is renewed only when a new build starts on a store of an older format.

**Fix.** An upgrade begins by deleting those copies, before any party stops. That is a step of its own, so that installing again keeps the copy that is needed.
The daemon cannot do it: in one of the two cases, the new build never started on that machine.

**Test.** `test_undoing_an_upgrade_does_not_go_back_to_before_an_earlier_one` runs the runbook's command, and failed first. The original script passes with that deletion.

**Cost.** One more command on each machine.
