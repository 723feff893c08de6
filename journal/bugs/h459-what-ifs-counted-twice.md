# H459: a second restore counted what-ifs again

**Found by** an independent test of the restore's fixes, on real clusters.

**How it showed.** After a gateway's second restore, the third what-if under a cap of 4 was refused.

**Cause.** The first restore did not record which runs it had counted.

**Fix.** It stores the newest one's id, which also replaces the mark that kept a retry from counting twice.

**Test.** `test_a_second_restore_counts_no_what_if_again` fails without it.
