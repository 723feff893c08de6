# One certificate for each commit

## The problem

A restored coordinator pieced a version together from four proofs, each added for one bug: a digest of the flows, a seal,
a signature of the origin and a voucher. It also guessed ties' descriptions from second-hand copies. Seven known issues had
survived several patches each: [L15](bugs/l15-uncommitted-tail-and-lost-keys.md), [L19](bugs/l19-one-witness-of-the-first-version.md),
[L30](bugs/l30-ties-of-a-lost-plan.md), [H35](bugs/h35-restore-after-areas-left.md), [B12](bugs/b12-present-period.md),
[S13](bugs/s13-residuals-and-restores.md) and [S20](bugs/s20-digest-of-flows.md). Two fixes had been undone because they could lose a version.

The cause was the same in all. No one record said what a version consists of, so the recovery had to ask whether the areas'
accounts were *plausible*, and an honest account of an odd history looks like a lie. Old binaries also had to be able to finish any restore.

## The design

The coordinator signs one certificate with each decision. Every area stores it with its own ties, flows and salts. The recovery no
longer compares accounts: it keeps what verifies, and asks only whether every tie's hash has been matched.

| Question | Choice | What lost, and why |
|---|---|---|
| Where does the key come from? | From the random identity that the first leader already wrote. Every backup of 8262d353 therefore has it. | A key drawn by the migration: no old backup would have it. A key in the party's folder: nodes never see that folder. |
| What does an area store? | Its own ties, and a salted hash of every tie. | The whole version, encrypted. It rescues only a tie whose two ends and coordinator are all lost, and one stolen key would show every flow. |
| Where do salts come from? | From a secret of the leader's term, for each proposal and tie. The ends give them back in a restore. | From the service's secret. A backup without it could then check nothing. |
| What stops a follower, which has the key, from certifying a run that has not committed? | The plan's key has the hash of the certificate, with a nonce that only the leader knows until all have voted. | Dropping the seal without a replacement. We saw this only when we read the simulator's lying replica. |
| Does the migration sign the latest old version? | No. The first certificate signs its hash, so old records and archived files stay as they are. | Signing it would have every area rewrite an installed version, to prove one version. |
| Who can prove a void number or a repeat? | They are signed too. A repeat names its version, so several numbers can be skipped, as standing votes will need. | Unsigned, one area could make the coordinator skip numbers and repeat an old schedule. |
| When is a version with a missing tie given up? | When each area that lacks its part has been restored, or is missing from a later certificate. Otherwise a person says so with `--give-up`. | Counting an area that is not in the trust file as gone. That lost versions in four different ways (H35). A later certificate is the signed evidence that the trust file was not. |
| What does a backup without the key believe? | Two areas that agree, if no intact member denies the version; or one whose version the next certificate signs; or a person's `--believe`. The door closes at the first version that the backup's own key verifies. | One area's word (S13). Having the nodes' TLS keys endorse the signing key: authorities rotate, and a trial has the same ones. |
| Is a backup without versions, of another founding, accepted? | Only with `--refounded`, which a replica sets itself if it last ran in that founding. | Accepting it, as before. A trial's grid would then be one confirmation away from use. |

The service keeps its name when a backup without the key is restored, and signs with a new key from then on. A backup from between the
upgrade and that restore cannot check the new key, and needs `--believe`. Closing that would take the old key's endorsement, which is the very thing that was lost.

## What each part gains

| Part | Closes | Shown by |
|---|---|---|
| The service's name in every group | L15, and L4 on a new machine | `TestTheGroupsOwnFirstDecisionIsWithdrawnOnlyIfItNeverCommitted`, `TestATrialsBackupIsRefusedThoughEitherSideHasNoVersion` |
| The signature | S13's forgery, and L19's lone witness | `TestTheOnlyWitnessCannotForgeAVersion`, `TestAllTheAreasTogetherCannotInventAVersion`, `TestOneEndOfEachTieIsEnough` |
| Ties under the hashes, stored with the version | L30 | `TestAVersionIsRecoveredThoughBothEndsOfATieHaveLostTheirPlans`, `TestSchedulesWithEveryGroupRestoredInTurn` |
| The areas under the signature | H35 | `TestARestoreGoesOnWithoutTwoNeighboursThatHaveLeft`, `TestAVersionIsNotGivenUpForAreasThatLeftAndReturned` |
| The salts | S20 | `TestAnAreaCannotConfirmAGuessOfAnotherTiesFlows` |

B12 needed nothing: series without a start now always begin at midnight, so a version has no alignment to lose.

Every simulated schedule now ends with a recovery from a backup without versions, which must give back each version, tie and area exactly.
So holds, joins, departures and rolls are all checked against their certificates.

## What it costs

A certificate has 7,126 bytes for 120 areas and 300 ties, whatever the number of periods. Every area stores one with each version, and a second copy of its own ties.
It shows every area the number of ties and the scenario's name, and lets it check which areas took part. A commit takes no further read or write. A gateway makes one more inquiry when it first meets a service.

The recovery's code did not shrink much by itself, because it must still read versions without certificates. But that is now one file, `uncertified.go`, which a backup of protocol 5 enters only on a person's word.

## What stays, and why

- **A signature does not show that a version is the latest.** The recovery still waits for every admitted area, and skips a number in doubt. A dishonest area can hide its vote, or hold the restore up until it is expelled.
- **A tie whose ends have both lost their stores** has no copy left that the coordinator can reach. It cannot know what is on a disk that is switched off, so it waits for a person.
- **An area that is expelled while it is cut off** (W13) sees what any area sees that is cut off, and those promise to answer. A lease would take that from all of them.
- **A residual at multipliers of zero** is most of an area's cost (S13). Multipliers alone, or exports alone, add up to the same number.
- A tie of a version without a certificate, whose ends both lost its description under an earlier release, is described as in the version before. Its flows are proven, but its limits may be stale. To make the version void was worse.

## Wrong guesses

- The first certificate named its areas, since the grid is public. The privacy tests failed: an area is sent no names but its neighbours'. It now has their hashes, which a recovery
  matches with the areas that reply, those of the version before and the ends of the ties. A secret salt for each would also hide who took part, but a recovery could then not tell that an area has left.
- We first meant to give the salts only with the decision. But when one area alone has heard it, the other ties exist only in prepared plans, so the salts go with the `Prepare`.
- A test of what-ifs' share of the workers failed after this change, and we suspected slower news. Over 64 other seeds it failed 20 times before the change and 17 times after, with the same mean time of 280 s against a deadline of 300 s.
  The first inquiry had only shifted the simulator's random numbers. Stories now begin with the groups already acquainted, which leaves their timing as it was. That test is still marginal.

## A second reader

The reader listed the promises of "After a restore", read the recovery against them, and followed the manual on local clusters of two to four areas.
Every version, price and plan was recorded before a restore and compared afterwards.

| Found | How | Now |
|---|---|---|
| With both ends of a tie restored and the coordinator's archive lost, versions became void although the ends' archives had them. | Real processes: versions 2 and 3 of 4 were lost. | A restored area also recalls the certified versions in its archive. |
| The archive's version was taken for its signature alone, though the areas could prove another of that number. The old recovery compared them. | Simulator: an archive that returns after every group was restored without it. | The areas' proof rules it out. |
| A backup from before protocol 5 without versions was accepted from any founding. | Reading. | It needs `--refounded`, unless it has the service's secret. |
| One area without versions could vouch for another founding. The message then advised `--believe`, which would have left the coordinator under the wrong name. | Reading. | Areas that have kept their versions say which service it is. |
| A repeat was told to clients before any area had it, and a second restore need not give the same numbers up. | Reading. | It is withheld like a commit. |
| An archive that hangs cost 3 s for each read, in a step that has 5 s. A step that began with two reads could never end. | Reading, after B12's test of a hanging archive had been deleted. | A step waits for one. |

Two things stay as they were:

- A drill's backup, made on a copy of the service, is served if it is two or more versions ahead and the service has committed nothing since the copy. The areas then install its versions.
  We meant to refuse it, but they give the same replies when every gateway has gone back and the backup has the only true copy of those versions.
- An area that cannot read its archive does not reply to a recall, although its neighbours may have every tie. If it sent those versions as unread, two unmounted archives would make them void.

Nothing was found by: restores of the coordinator, of a gateway and of both, twice in a row, and with four kills meanwhile; a coordinator killed during three runs; a mistaken `init` and its backup;
a backup of a store that was still unreconciled; an area that was away; two that had left and been expelled; `--give-up` and `--believe` where they were not needed;
and backups of eb95a54 on a new machine, with versions on both sides of the upgrade. Nor by two areas that joined after the backup, of which one was then expelled while it was down.
With these fixes, at 51e1adf9, a whole `make faults-restores` kept all 24 promises: 6 restores, 37 faults and 51 versions.

| Former expected failure | Verdict on its replacement |
|---|---|
| L15, L30, S20, W13a, and S13's forgery | As strict, or stricter. For versions without certificates, L30 allows stale limits. |
| L4 | The command no longer has to fail, but the group must never serve. That is the promise, and it now covers gateways too. |
| L19, H35 | They ask for less, on purpose: a wait with a named way out, where going on could lose a version. |
| W13, and S13's residual | They assert the documented limit. W13's drops only that one read from the audit. |
| B12 | As strict for the wait. Its hanging archive had no replacement, and has one now. |

The other deleted tests were of seals, vouchers and old binaries, or have counterparts in `restore_test.go`. The fault harness only gained stories.
