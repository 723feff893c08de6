# H2420: an accepted line outage stopped all runs

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** One line of a ring was out, and `tieline outage` accepted a second. Every run was then refused.

**Cause.** The command looked only at the file's `in_service`.

**Fix.** `client/line_outages.py` follows all stated, daily and recorded outages and the file's own switching through
the times to come. `outage`, `revise` and `load` all ask it, since a patch or a new file can split the network just as
well.

**Test.** `tests/client/test_line_outages.py`.

**Cost.** A program that calls `LoadArea` itself is not checked, as with any other fault in a model.
