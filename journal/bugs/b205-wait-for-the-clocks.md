# B205: a second submission at a cut-off replica was answered after 5.8 s

**Found by** an independent record of clients' requests.

**How it showed.** Two submissions, 0.2 s apart, took 4.0 and 5.8 s. The promise is 4 s.

**Cause.** The second began to read the peers' clocks just before its deadline, and that wait ignored it.

**Fix.** The wait ends with the call. The questions themselves stay open, so that their connections survive.

**Test.** `TestACallThatHasEndedDoesNotWaitForSilentClocks`.
