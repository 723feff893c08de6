# U66: A revoked group of one went on taking writes

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** After `party move`, the old replica acknowledged an outage, although its own trust file revoked it.

**Cause.** Only the other ends of connections were checked. A larger group shuts a revoked member out, but a group of
one is its own majority.

**Fix.** The gate asks before and after each call whether the replica's own certificate has been revoked, at the API and
at the pages. `/readyz` fails too. The exchange of trust files and cards goes on, since that is how workers and partners
learn of the move.

**Test.** `test_a_revoked_group_of_one_serves_nothing`.

**Cost.** A group of one is down from the `move` on, as the manual always said.
