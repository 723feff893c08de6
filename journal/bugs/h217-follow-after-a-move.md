# H217: a follower waited for ever once all replicas had moved

**Found by** an independent review of the code.

**How it showed.** `schedule --follow` printed no more versions, while a new command on the same folder read them.

**Cause.** After a failure a client read its keys again, but not its trust file.

**Fix.** It reads both. The folder's trust file must have the move, as the party's own does.

**Test.** `test_an_open_client_takes_up_a_replicas_new_address`.
