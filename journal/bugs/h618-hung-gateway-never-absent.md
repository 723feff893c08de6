# H618: an area whose gateway's storage hung was never absent

**Found by** an independent test of the core under faults.

**How it showed.** The disks under all of a gateway's replicas hung. Despite its standing vote and `--allow-hold`, every run waited until
its deadline and was refused. The dispatcher's `status` exited 0.

**Cause.** Such a group keeps its leader, which answered each agenda from memory. The coordinator takes a receipt for a sign of life.

**Fix.** A leader sends no receipts while its replica reports that its disk hangs, which it does after 10 s. The area is then silent, and
absent 15 s later. With one replica and with three, a run that began 20 s into the hang committed after 8 s and 6 s, and `status` exited 4.

**Test.** `TestAnAreaWhoseStorageHangsIsAbsentAndThenCatchesUp`.

**Cost.** The dispatcher sees such an area as `silent`. Only the area's own `status` says why.
