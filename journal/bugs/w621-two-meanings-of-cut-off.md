# W621: an area was told that it was cut off, but its plan did not count as followed

**Found by** an independent test of the core under faults.

**How it showed.** An area reached only the coordinator's leader, or the coordinator's storage hung. Its gateway could not name the latest
version, and served a new plan in force, which emptied a battery. The next version lacked `followed`, and emptied the battery again.

**Cause.** "Cut off" had two meanings. For the operator, the gateway could not name the latest version, which takes a majority of the
coordinator. For the gateway's leader, no agenda had come for 5 s. In the mirror case, with a coordinator that answered reads but sent no
agendas, a plan counted as followed although the operator was shown the published one.

**Fix.** The leader goes by the operator's meaning, and calls `Area.Latest` itself (`gateway/contact.go`). It does so only while the answer
matters: while there is a new plan that no version has, and from the start of the next roll until the vote ends.

**Tests.** The three in `sim/contact_stories_test.go`. The test's own script passes too, with the links cut and with the storage hanging.

**Cost.** Meanwhile the gateway reads the latest version once a second, as an open page does. Not measured.

**What remains.** The leader speaks for its group. An operator who reaches only a follower that alone has lost the coordinator is told
otherwise than the leader records ([W640](w640-a-follower-that-alone-is-cut-off.md)). The fix caused
[W639](w639-a-stalled-gateway-counted-as-cut-off.md).
