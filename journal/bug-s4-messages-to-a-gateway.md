# S4: one message could crash, shut or exhaust a gateway

**State:** fixed.

**How it showed.** An order without a brief, or a `Prepare` without a key, crashed each replica of a gateway in turn
(a). The epoch 2^64 − 1 shut it for good (b). An order of 8 kB, compressed, took 560 MB (c).

**Cause.** The coordinator checked and bounded what areas send, but a gateway did neither for the coordinator.

**Fix.** A gateway declines a malformed order before it keeps anything, and a panic in a run's effect declines that run
alone. It decodes with the coordinator's bounded codec, takes 16 MB, and has budgets for the orders that it holds and
for the news and recalls that it works on. It ignores an epoch over 2^24 ahead, unless that leader is the only one heard
for 30 s: a dishonest area can cause a true jump of that size during a restore, so a flat limit would have opened
another way to shut a gateway. `tieline forget-epoch` undoes a false epoch that was believed. It is not automatic,
because a lower epoch is also the sign of a coordinator on an old disk.

Three more messages had lasting effects, and no longer do. A sequence number of 2^64 − 1 outranked every later agenda.
Runs with long names made each inquiry larger than the coordinator takes. And unasked news installed any version, where
now it must be one that the area has voted for. A reply to the gateway's own inquiry is still believed, since the
coordinator is trusted to decide truthfully.

**Tests.** In `internal/testonly/hostile`: `FuzzInstructions`, `FuzzDecisions` and the other tests in
`instructions_test.go`. In `internal/serve/gatewayserver`: `TestASmallMessageThatWouldSwellInMemoryIsNotDecoded`.

**Cost.** One more read of the gateway's store for each version. The limits are in
[limits.md](../docs/limits.md#what-a-gateway-takes-from-the-coordinator). The call `ForgetEpoch` is new, and the
border's messages are unchanged.
