# B211: a renewal that met a full disk was never delivered

**Found by** an independent test with full disks.

**How it showed.** The repeated `party renew` said that nothing was due, and the replica kept its old certificate.

**Cause.** The certificate was registered before the trust file that carries it was written.

**Fix.** The trust file is written first. Every command registers the renewals that it finds there.

**Test.** `test_a_change_that_met_a_full_disk_can_be_repeated[renew]`.
