# H16: the peer port opened before the replica could be closed

**State:** fixed.

From reading: `Start` began to serve its peers before it set `r.closed`, which a call for the replica's position reads. A call in
those microseconds would have panicked in its handler. The field is now set first. There is no cost.

**A second reader** added `TestAReplicaCanAnswerAPeerBeforeItOpensItsPort`. It stops `Start` at that very point with a port that is taken, and then asks for the
position. With the old order it panics.
