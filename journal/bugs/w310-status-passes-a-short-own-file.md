# W310: `status` passed a PyPSA or model file that did not cover the horizon

**Found by** an independent test of the connectors.

**How it showed.** It said that the cluster could take a run, and every run was refused.

**Cause.** Of the operators' own files, only those without a `start` were compared with the horizon.

**Fix.** `status` places a dated file by the run's own code, and compares the end of a shipped format. For an operator's own format, only its engine knows the end.

**Test.** `tests/cli/test_reach.py`.
