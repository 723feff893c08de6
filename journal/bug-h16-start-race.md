# H16: the peer port opened before the replica could be closed

**State:** fixed, without a test of its own.

From reading: `Start` began to serve its peers before it set `r.closed`, which a call for the replica's position reads. A call in
those microseconds would have panicked in its handler. The field is now set first. No test can place a call between two statements of
`Start` without a hook in it, so only the race detector sees this, when a member of a probing group is restarted. There is no cost.
