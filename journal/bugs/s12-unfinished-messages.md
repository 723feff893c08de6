# S12: one area could pin 512 MB in each replica

**State:** fixed.

**How it showed.** By reading, and then in the test below: an area may have 32 streams at a replica of the coordinator,
and each would read a message of 16 MB that never ends.

**Cause.** Each stream had a limit, but the party had none.

**Fix.** A message of over 64 kB is read only once its party's budget of 32 MB has room for the length that it
announces. The room comes back when the next message begins or the call ends. Small messages never wait, so a lost
connection cannot hold up the area's others. The buffers that hold a message can be up to twice its size.

**Tests.** `TestAPartnersUnfinishedMessagesShareOneBudget` and `TestAStreamMayCarryAnyNumberOfLargeMessages` in
`internal/serve/rpc`.

**Cost.** None for an honest area, whose messages are far smaller.

**A second reader** read the change, ran its tests, and found nothing. The largest order at full size is under 100 kB,
and an answer is smaller, so honest messages come nowhere near the budget.

**A third reader** left messages of 16 MB unfinished on 28 streams of one area to a running coordinator. The heap of the
process, which included the senders, grew by 79 MB, and a run with that area still committed.

**A last audit** tried to go round the budget by HTTP/1.1, with up to 30 unfinished messages of 15 MB at once, plain, chunked and compressed, from a gateway and from an operator. The replica grew by 15 MB in all.
