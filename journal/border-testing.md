# Attacking the border

The promise is that only tie values, multipliers and residuals leave an area, and
that one misbehaving area cannot crash the coordinator. These tests were written by
someone who had not written the code. `tests/privacy` attacks real processes;
`internal/testonly/hostile` pins the schema and fuzzes.

**No leak was found, and no call admits the wrong caller.** The bugs were all in what
the coordinator was willing to believe or to allocate.

## How to look for a leak

| Option | Verdict |
|---|---|
| A hook in the gateway that logs each message | It sees what the code means to send: no headers, no second connection. |
| A gRPC proxy | It decodes and encodes again, and so can drop the very thing that is sought. |
| A TLS proxy with both sides' keys that records raw bytes | **Chosen.** It needs an HPACK decoder: a header is Huffman-coded, so a search of the bytes alone would miss it. |

The recording covers three published runs, a what-if, a bad private patch, a unit
with no schedule, an area that is short, a solver that raises with names and costs in
its message, a plan that the validator rejects, a killed worker and a restored
coordinator. A test checks that every kind of message and task did cross.

Searching for markers finds only what one thought of, so there are two kinds of check.

- **A search** of the traffic, and of every file of every node outside the area: text,
  doubles of either byte order at any offset, and through gzip, zlib, zip, base64 and
  hex. It reads the write-ahead log, which keeps checkpoints that the database has
  deleted. The same search finds all nine markers at the area's own gateway.
- **An account** of the traffic. Every message decodes with no unknown field, every
  string is a run, a scenario, or one of the area's own ties or their ends, and every
  request header is the protocol's own.

An objective changes each round, so no search for a number would find one. The marked
area has a standing cost of 6.18 million a period instead, and no number that crosses
may come within 1% of a multiple of it.

### Planted bugs

Each was put into the real code by hand, and caught.

| Bug | Caught by |
|---|---|
| The gateway adds the error's text, gzipped, as an unknown field | the search, and the account |
| The worker puts its objective in a numeric field | the search, and the 1% test |
| A decision carries every tie's flows | the account |
| Workers may read plans | the table of calls |
| Any trusted authority may sign for any name | the false certificates |
| A gateway accepts a reader as the coordinator | the impostors |

## Bugs found

### 1. One area could rewrite history after a restore

A restored coordinator took each version from the first area that listed it, and
checked it only against a digest that the same area had supplied. Of 14 lies, 12
worked: other flows under a fresh digest, a version with no key and so no check, a
version that never was, a true one made void, a tie with other ends. A claim to have
version 2^64 - 1 made it add 32 void versions a term, without end.

Our first run showed only 6, because the liar's name sorted after an honest area's.

| Option | Verdict |
|---|---|
| The coordinator signs each decision | The only defence against every lie. It puts bytes on the border, and a restored group would need its old keys. Not built. |
| Believe the majority | There is none with two areas, and it ignores what the protocol offers. |
| Believe the area that remembers least | One area could then erase versions. |
| Check each version against every area, and wait if they differ | **Chosen**, in `fbcd170`: see `internal/protocol/publish/recollections.go`. |

No version commits without every area's plan, so each area that still has its disk has
installed that key or holds it prepared. Waiting gives a liar nothing new, since an
area can already stop a recovery by silence.

### 2. One area could use up the epochs

A recollection with epoch 2^64 - 1 made the next epoch 0, which every gateway would
refuse for ever. Refusing epochs above some ceiling would let a liar park the group just
under it, and honest areas would be refused at the next restore. So a term raises the
epoch by at most 2^32.

### 3. A report of 16 MB took 1 GB to decode

Eight million empty ties, two bytes each, took a real coordinator's peak memory from 34
MB to 1,031 MB, and an area may have four streams. Reports are now counted before they
are decoded (`8c646bb`), and the same message peaks at 69 MB. A lower size limit would
have had to be near 1 MB, which an honest recollection can pass. Inquiries, of which any
number may be under way, went from 16 MB to 64 KB.

### 4. A grid could be too large to survive

`LoadGrid` took 100,000 ties. The clearing's matrix would then be 80 GB (computed, not
tried), running out of memory cannot be recovered from, and an accepted run is durable,
so each new leader would have died in turn. A grid now has at most 1,000 ties and 1,000
areas.

### 5. Finite numbers in, NaN out

- Tie limits of 1.8e308 overflowed an area's capacity, and tasks went out with NaN
  multipliers. `LoadGrid` now has the study files' limit of 1e15.
- Opening multipliers of 5e-324 from one of two areas set the money scale, the weights
  underflowed to zero, and **the honest area** was sent NaN. Every check was for numbers
  too large. It is a seed of `FuzzAnswers`.

## Fuzzing

The seeds and reading the code found all of the above; mutation then found nothing more.

| Target | Inputs |
|---|---|
| Answers to `admm`, up to 300 rounds each | 77,000 |
| Reports to the leader | 700,000 |
| Recollections | 720,000 |
| Grids | 305,000 |
| Inquiries | 30,000 |
| Study files, patches and raw bytes | 24,000 |

Many mutated messages are not valid protobuf and are skipped; they are counted here.
The first run of `FuzzAnswers` made only 744 inputs in 50 s, because Go spends up to a
minute shrinking each input that reaches new code. `make fuzz` limits that.

A wrong guess: we expected the marginal price always to be in the coordinator's files.
Checkpoints are 250 ms apart and these runs can be shorter, so it only usually is. The
proof that the search can read the store now uses a tie's limit.

## What remains

- **Multipliers reveal the marginal price exactly.** The search finds the marginal
  unit's price on the wire to nine digits, and a test says so.
- An answer also says whether the area's commitment is whole, and in which periods it is
  short. The latter can reach readers, in a refusal's reason.
- An area can refuse any run, by silence or by false numbers, and can distort prices.
- After a restore, an area can claim that plans which all had prepared were committed, or
  hide its own vote and so let a number that was in doubt be used again. Where the other
  areas have lost their disks too, nobody can contradict it.
- A certificate is checked when a connection is made. Nothing revokes one, and an open
  connection outlives its expiry.
- Nothing limits the rate of an area's calls.
