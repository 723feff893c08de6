# KH7: on busy cores, replies are late and slots are missed (open)

**Found by** [the fault runs](final-proof.md) and [the checks of the promises](promise-checks.md).

**How it showed.** Replies took over 5 s, slots were missed, and what-ifs starved behind publishing runs until they were refused.
A cut-off area [took about 36 s to plan again](checks-that-see.md).

**Cause.** An area's new plans share the what-ifs' lane, and got hardly any processor time. For the late replies and missed slots, overload is assumed, but not shown.

**Fix.** None is built.

**Test.** None in the suite. `make faults-day`, `faults-events` and `faults-storage` showed it on three or four cores.
