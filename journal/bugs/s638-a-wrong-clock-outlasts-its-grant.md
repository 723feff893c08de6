# S638: one grant by a clock that was ahead made a backup revoke the newest key

**State:** fixed.

**Found by** an independent test of [S594's fix](s594-a-copy-renews-an-old-key.md), on real processes. That fix had caused it.

**How it showed.** A person's request was signed by a clock that was a year ahead. The clock was put right, `party/` was backed up, and the key was changed twice.
The backup then granted another key. `--superseded` revoked that one, and kept the one before it.

**Cause.** A grant's time was at least that of the last known grant plus a microsecond. Until the wrong date had passed, the times were a mere counter, which the backup had not followed.

**Fix.** A grant states its own clock's time, and names the grants that it replaces: the newest that the folder knows, and any whose time lies ahead. A renewal repeats both.
The newest key is that of the latest grant that no other names. The rule is in `party/succession.py`, and orders the keys of earlier releases too.

**Rejected,** on paper.

- To leave revoked certificates out of the next time: the key that replaces the wrong one has inherited its time by then.
- To append the right time to the inherited one: a backup from before the wrong grant would still lose.

**Cost.** One more attribute in a certificate for each grant that it names, which is one while the clocks are right.

Between two grants that do not know of each other the clocks still decide, so it matters if one of those two was itself dated wrongly. The certificates do not say which clock that was: see [S648](s648-a-copy-grants-by-a-wrong-clock.md).
The old rule got some of these right, when the inherited time happened to be the greater. In a model of three copies with 4,000 histories a row, the wrong key was the newest in so many:

| Clocks | Both rules | Only the old | Only the new |
|---|---|---|---|
| All right | 0 | 0 | 0 |
| Two in five ahead | 245 | 84 | 35 |
| Two in five behind | 212 | 30 | 72 |

The new rule fails only if the last grant or the one that beats it had a wrong clock, since nothing names the last.

**Tests.** `test_a_wrong_clock_does_not_outlast_its_grant` failed first for a clock that is ahead, and so did 13 of 58 seeds of `test_the_last_grant_is_the_newest_after_wrong_clocks`.
All 58 pass now, and the suite runs 16. `tests/deploy/test_succession.py` tries every order of four clocks.
