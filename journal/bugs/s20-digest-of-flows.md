# S20: the digest in a plan's key confirms a guess of another tie's flows

**State:** fixed by [the commit certificate](../commit-certificate.md). What follows is the history before that.

**How it shows.** In a chain of three areas, an outer one guesses that the far tie is full, hashes that with its own flows, and gets the digest in its `Prepare`. So it reads a tie that is not its own,
against [S10](s10-other-areas-ties.md). That works only if it can guess every other tie's flow in every period to the last bit, as when all are full or closed. Two equal digests also show that nobody's flows have changed.

**Cause.** The digest covers nothing but the flows. It cannot have a secret of the coordinator's, because a restored coordinator must check it with what the areas remember.

**Test.** `TestAnAreaCannotConfirmAGuessOfAnotherTiesFlowsByTheDigest` is expected to fail.

**The attempt.** Each tie's `Flow` got a random salt, which only its two ends were told, and the digest covered the salts wherever the flows could be guessed. That stopped the attack, and this build recovered such versions.
But a coordinator of an earlier build checks the digest of the flows alone. One can lead a restore in the middle of a rolling upgrade, or after an upgrade has been undone.

**A second reader** tried that with real processes, in a chain of three areas. The coordinator was upgraded, committed version 2, and was restored by its earlier build from a backup of version 1.

| Restored with it | With salts | Without |
|---|---|---|
| The two outer gateways, so that the middle one still had every tie. Builds 5489f1a and e8838a9. | Version 2 was **made void**, and stayed so after a new upgrade. | Recovered |
| Nothing. Build e8838a9. | The coordinator waited until it was upgraded again. | Recovered |

A lost version is worse than this leak, so the fix was undone. No release had it.

**Why it was not repaired.** An earlier coordinator takes a version only if every area shows the same key, and that key has the plain digest. So while such a build must be able to restore, every area holds the plain digest.
Noise in the last bits of the flows would pass its check. But past periods, held ties and kept schedules must stay exactly as they were, and a closed tie must carry zero, which are the very flows that can be guessed.

**A second attempt** looked for a fix that earlier builds can live with. The recovery and installation code of both 5489f1a and e8838a9 was given the keys that such a fix would make, without real processes.

- *Keep the stored digest, and show each area a masked one.* An area that is an end of every tie would get the plain one. Neither build then made the version void, and both recovered it from that area alone. But two masked witnesses
  contradicted each other, so an ordinary restore would wait. Worse, a replica of an earlier build announces a version under its stored key. The gateway then installed the version **without its plan, and deleted the prepared one**. That takes only a rolling upgrade.
- *Use salts once everybody speaks protocol 4.* That is no safeguard: e8838a9 speaks protocol 4 and made the version void, and the runbook lets any upgrade be undone.
- *Keep the digest from an area's clients.* That hides nothing, because the one who guesses is the area's operator, who owns the gateway and its disk.

Nothing was changed. The undoing was checked too: no code, generated file, document or line of the changelog has the salts. No release had the field's number, so it is not reserved.

**What would work** takes two releases: one that can recover salted versions and makes none, and then one, two protocols above this, that makes them.

## Tests that no longer exist

- `TestAnAreaCannotConfirmAGuessOfAnotherTiesFlowsByTheDigest` has given way to `TestAnAreaCannotConfirmAGuessOfAnotherTiesFlows`.
