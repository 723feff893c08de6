# S569: clients accepted a revoked key that had the new key's generation

**State:** fixed.

**Found by** an independent test of [H547's fix](h547-a-blind-revocation-and-a-stopped-replica.md), on real processes. That fix had caused it.

**How it showed.** After a stored `--superseded` from a backup, a copy of the old machine answered a reader who was enrolled afterwards.

**Cause.** Python clients check only the generation. That was held at the new key's, which the revoked certificate had too.

**Fix.** If a replica has one valid key, and a revoked certificate that clients accept, any command that reaches a majority renews the key. Once the renewal is stored, and in use if the replica answers, it raises the generation.
One step would not do: no client could bring a lone replica its renewal. `revoke` waits for both steps, and otherwise exits with status 4.

**Cost.** Two more trust files, and a wait of up to ten seconds, in this case alone. A replica that has been granted several keys since a blind revocation kept its generation until `--superseded` left it one: see [S574](s574-a-copys-card-lowers-a-generation.md).

**Test.** `test_clients_refuse_a_revoked_key_that_has_the_generation_of_the_new_one`.
