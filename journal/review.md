# Reviewing the fault tests and the protocols

A reader who had written none of the code checked each fault test that had been changed, and then
looked for lost data, wrong answers, exits and hangs. Each bug below was reproduced before it was fixed.

## Bugs found

### 1. One damaged disk could lose an acknowledged write (fixed in 20ad837)

`TestInspectionSurvivesAnyDamage` had been narrowed from "no record is lost unnoticed" to "none is
changed", because one damaged database in 2,000 passed with records missing. The old test was right. With
one record removed from the leader's database and the group started cold, that member kept its own
database and answered without the write: `TestAColdGroupKeepsEveryWrite/record_lost`.

| Option | Verdict |
|---|---|
| A running digest, updated in each transaction | Exact. But etcd cannot add, so every write would read and compare one key, and writes would conflict with each other. A deletion would need a put, which a full store refuses. |
| Compare with the peers | After a crash their databases stand at different entries. They can be compared only once etcd has replayed the log, and by then a member that was behind has copied the bad one. |
| Recognise a copied file by its inode | Says nothing of damage in place, and makes a folder that was honestly moved count as lost. |
| **A manifest: each second, a digest of the keys and their revisions, written with the database** | Chosen. Local, so it needs no log entry and no leader. Revisions after it must follow without a gap. |

The manifest is now what makes etcd write its database, so that nearly every state of the file ends in one.
Compaction stays a second behind, since a manifest can be checked only while its revision is kept.

| | Before | With the manifest |
|---|---|---|
| Copies of a database in use, each paused for 1 to 4 s halfway, that passed with the wrong records | 8 of 600 | 0 of 600 |
| Randomly damaged databases that passed with records missing | 1 of 2,000 | 0 of 4,000 |

The danger of such a check is that it condemns good disks, since that could stop a whole group. In the
trials below and in `TestNoAcknowledgedWriteIsLostUnderFaults`, it condemned none.

What remains: records after the last manifest, if the very last are lost. A member that was catching up could also
compact past its manifest, until [L12](bugs/l12-compaction-past-the-manifest.md) was fixed.

### 2. A second restore could void a version that an area was serving (fixed in 72ff2ad)

The random schedules restored one group once. Restoring twice broke them within 213 seeds. The first
restore had added a void number and a repeat, and only one area had installed them. The second then tried
to rebuild the repeat from the areas' parts, as if all had voted for it, and gave it up. A repeat needs no
parts: its content is in the ledger. `TestSchedulesWithTwoRestores` now loses the coordinator, an area or both,
twice.

A wrong guess: the first failure, at seed 18, was the simulator's own. It let a restored group write into
its backup.

### 3. Enough open runs could hang a failover (fixed in d44ac16)

A new leader read each open run separately, within one effect that times out after 5 s and then starts
again. Each read is a round trip between replicas. With 100 runs it made 104 reads before its first order:
at 50 ms between sites that never ends, and 41 runs would add 2 s to each failover (arithmetic, not measured).
An area's inquiry, the list of runs and a recollection had the same shape. Each now takes a few reads. The
simulator missed it because its effects have no time-out, so the test counts reads.

## The changed tests

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Damaged databases | No. | No: see bug 1. The old assertion is back. |
| The story of a non-finite answer became two | Yes. It expected the run to wait for its deadline, and a rejected answer now fails at once. | Yes. They fail when any of these is removed: the check for finite numbers, ordering the task again, and the checks of a report's epoch, sequence and kind. |
| The simulator's faults were changed in the edit that fixed its first bug | It should not have been done in one edit. The earlier mix was never committed, and a guess at it did not reproduce seed 7005. | The mix still finds that bug when it is put back, though only at seed 16,589, beyond the 10,000 in the tests; a story covers it. With a restore in every schedule it takes 662 seeds. The fixed code passed 30,000 of those, and 30,000 with restores at set times only. |
| Malformed answers on a real cluster | Yes, for the same reason as the story. | Yes. The refusal needs all three to be rejected. |
| The search of the coordinator's files looked for a tie's limit instead of a price | Yes: a short run may write no checkpoint. | No. The limit is in the grid's record, so nothing showed that checkpoints could be read. A worker now dies once the prices are known, which makes a checkpoint certain, and the test looks for both. |

## Trials from outside

Through the command line alone, on two areas with groups of three and of five, seven times each: a majority
of every group killed; everything killed; a minority restarted; a minority wiped while another member was
paused; a minority rolled back to copies taken in use, in a blackout; a write on a bare majority, part of
which was then rolled back, in a blackout; and `down` and `up`. In four of the seven the solvers were slowed, so that the
faults fell in mid-run. Every run committed, the numbers ran on
without a gap, and every replica then gave the latest version.

Once each, on groups of three: the coordinator, a gateway, and both together restored from old backups;
every process, and then every gateway, paused for 25 s past a run's deadline; and every replica killed under
twelve what-ifs. The numbers ran on, neither late run published, and the what-ifs all ended as evaluated.

## A second review: daily operation, the pool and the parties

Another reader who had written none of it went through all that changed after 3f7c263. Each test named
here failed before its fix.

| Defect | How it showed | Fix | Test |
|---|---|---|---|
| A publishing run with no whole schedule to find held an area's only worker until its deadline | On a cluster, a feasible run submitted 3 s after it got 10 rounds in 38 s, and was refused. It now commits in 19 s. | After 300 rounds a run goes behind the others (8e42b1e) | `TestAPublishingRunThatNeverConvergesDoesNotStarveTheNext` |
| A roll from period 0 was refused while a must-run unit rested after an outage | 28 of 600 random chains of rolls and outages ended in "no schedule at any flows", and now none does | Carried initial conditions excuse it, as a kept past does (b78a95b) | `test_a_must_run_unit_that_cannot_run_does_not_stop_a_roll` |
| A `solver` key in a file or a patch made a worker import any installed module | A planted module ran | A worker takes only its own `solver`, and `pypsa` (1a2c16e) | `test_no_loaded_file_makes_a_worker_import_a_module` |
| The monitoring ports took any number of connections from anybody | Each held a file of the node's | 32 at a replica, 16 at a worker (ad19e5e) | `test_strangers_cannot_use_up_a_nodes_files` |
| Replicas whose trust files differed by a newline overwrote each other's in the store | Each write prompts the others to write again | They compare what is signed (6263586) | `TestMembersDoNotFightOverATrustFilesLayout` |
| Go read `"Trust"` as `"trust"`, and Python did not | A replica allowed a file in which the part that workers read was unsigned | The envelope's keys are exact (6263586) | `TestASignatureCoversThePartThatOthersRead` |
| A version's plan and its sources could exceed one write | With a file and a patch near their limit, the area could never install it | Sources over 6 MiB are not kept | `TestTheLargestFilesAndPlanCanBeInstalled` |
| A pre-empted call's `--solve-floor` ran on | Two calls of 0.3 s took one worker 0.33 s, which flatters what-ifs in a benchmark | Only the time served counts (720ab83) | `test_a_floor_does_not_pass_while_its_call_is_pre_empted` |

Why 300 rounds, and not the what-ifs' 150? With a slow area an honest run can need more than 150, and
putting it back then would lose a run that earliest-deadline-first saves. The price is that at 2 s a
round, a hopeless run still takes 600 s from the next. A second worker avoids that.

### Shown, and left

823 rehearsals of random studies, with 1 to 5 areas of 0 to 14 lumpy units, were held against a central
search. No plan was invalid and no `gap_bound` false. But:

- **With one area at 40 s a call and the rest at 2 s, 7 of 61 feasible day-ahead runs were refused** at 900 s.
  In the five that were traced, pricing took 17 or more of the slow area's 22 calls. Without a slow area none was refused,
  and twelve generated studies of 8 to 25 units an area needed 5 to 7 calls.
- 123 of the 816 schedules cost over 0.5% more than the central one. Among so few units one commitment is that much.
- A solver process that is frozen, while its worker lives, looks like a long call. An area with one worker waits
  until the deadline, and with two for up to 10 s. [Since fixed](stalls.md).

The command-line contract held on real clusters: exit statuses, keys, `--node`, emptied and swapped disks, killed and
paused workers, unchanged pglib-uc files, one period, one area, and odd names.
