# S11: a restarted gateway trusted a revoked replica again

**State:** fixed.

**How it showed.** The coordination service revoked a replica, and the gateway followed the new card by itself. After
all of the gateway's replicas had restarted, it dialled the revoked replica again, and installed a forged version from
it.

**Cause.** The later card was only in memory.

**Fix.** A replica saves the card beside its trust file as soon as it has followed it, and reads it when it loads its
configuration. It also stores the card in its group, from which every member takes it before it is ready and before each
read. Neither copy is enough alone: the group may have no majority at that moment or be restored from an older backup,
and the folder may be read-only or new. Both copies are signed, and are checked like one from the network.

**Test.** `TestAGatewayRemembersTheCoordinatorsRevocationsThroughRestarts` in `internal/platform/replica` covers each
copy on its own.

**Cost.** One file, `coordination-card.json`, and one key, `replica/trust-card`. Older builds ignore both, so this holds
only at replicas that have been upgraded.

**A second reader** read the change and ran the review's script again, and found nothing. The test of later cards now
uses a shared helper, and is as strict as before.

**A third reader** gave a gateway a new trust file after the later card, and then restarted it with an older card in one
replica's folder, a wrongly signed one in the second, and a torn one and an empty disk at the third. Each knew the revocation
once it was ready.

**A race, found by a test that failed once.** `ShareCard` gave up when the replica's own loop stored a card at the same moment, so a later
card could reach the store a second late. It now tries again, as `ShareTrust` does. `TestAGatewayLogsTheCardThatItFollows` makes
eight calls at once. It failed ten times in ten before, and passed thirty times in thirty afterwards.
Another reader found nothing wrong with that: each new try follows somebody else's write, and ends with the call's context. The test passed five times on two cores.

**A last audit** revoked an operator and a dispatcher, killed every replica, and put back the whole earlier folder of one replica in each of their groups. Neither key got in at any replica, during the restart or after it,
and in another trial the dispatcher's login stayed ended too. But a revoked key could be certified again: see [S21](s21-revoked-key-certified-again.md).
