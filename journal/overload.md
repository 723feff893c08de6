# Bounding what one party can take

## The problem

The guarantees said that an area cannot harm the others, and four attacks on eb95a54 showed that it could. Gateways
were exempt from the throttle, which in any case went by certificate, and a party can issue itself any number of those.
Followers held any number of `Attend` streams, each with up to 1 MB of headers. A login stored whatever chain of
certificates its caller had shown. And the API's port accepted connections until the process had no files left.
[docs/limits.md](../docs/limits.md) has the bounds that replace this.

## The options

Only the chosen ones were built, except where a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose budget? | The party's, one for its nodes and one for its people. | The certificate's, which can be multiplied. The address's, which all share on a local cluster or behind a proxy. |
| Within a party? | Each connection gets a few calls at once, and they take turns. | One queue for the party. A run needs every area, so the attacker's own honest gateway must get through too. |
| What counts? | Records read, charged in small steps. | Calls, since one inquiry may name 1,000 runs. Elapsed time, since on a slow link an honest call is mostly waiting. |
| A port is full | Keep accepting, and drop from whoever holds the most. | `netutil.LimitListener`, which the page and the monitor had. It stops accepting, so a few idle strangers lock everybody out. |
| When is a caller known? | After the whole handshake, which the listener therefore does itself. | In `VerifyConnection`. That runs before the caller has proved that it has the key, so a copy of a public certificate could use up its party's places. |
| An area's fifth stream at the leader | One stream on each connection, and 16 connections. | Ending the area's oldest, as before. That let a second process cut off the area's real gateway. |

## Measurements

[`bench/attack`](../bench/README.md#under-attack) on an otherwise idle machine with 32 cores: 24 for a full-size cluster of 51 nodes,
and 8 for the attacker. There were 1,000 attackers at each replica of the coordinator, and 3,000 for `idle` and `stalled`.
The runs are warm and take about 1 s by a stopwatch, which is the hardest case for a ratio. F is the limit on open files.

Each figure is the median time under attack over the median time alone, with the slowest run in seconds in brackets.
No run failed and no leader changed, in either version.

| Attack | eb95a54, one run | 60651ae, three runs | f540fc5, five runs | The same, from another address | The same, shared address, F = 20,000 |
|---|---|---|---|---|---|
| `inquire` | 3.61 (3.5) | 1.02 (1.3) | 1.14 (1.2) | 1.46 (1.6) | 1.01 (1.5) |
| `attend` | 5.81 (6.1) | 1.23 (1.5) | 1.40 (1.6) | 1.16 (1.9) | 1.14 (1.8) |
| `logins` | 1.48 (1.5) | **1.86** (2.3) | 1.31 (1.7) | 1.00 (2.0) | 1.28 (2.0) |
| `idle` | 8.93 (8.7) | 1.46 (1.7) | 1.03 (1.4) | 0.98 (1.5) | 0.86 (1.3) |
| `reports` | | 1.06 (1.5) | 1.39 (1.5) | 1.08 (1.6) | 1.07 (1.6) |
| `reads` | | 1.03 (1.4) | 1.05 (1.2) | 0.89 (1.4) | 1.06 (1.5) |
| `handshakes` | | 1.50 (2.4) | **2.23** (4.5) | 1.21 (1.6) | **1.74** (2.5) |
| `stalled` | | | 1.27 (1.4) | 1.40 (1.8) | 1.37 (1.5) |

The first three columns have F = 2,048, and the attacker at the honest parties' address. In the last two the machine's host was
busy, and runs alone took from 1.0 to 1.6 s, so those ratios are rough. Two more series at 60651ae, from another address and
with F = 20,000, lay between 1.03 and 1.44.

| The most at any replica | eb95a54, after 4 to 12 s | f540fc5 |
|---|---|---|
| Memory | 1,369 MB, from 75 MB | 303 MB, and no attack added more than 78 MB. In 70 s of `attend` it went from 289 to 295 MB. |
| Files, with F = 2,048 | 2,048 | 804 |
| Store, under `logins` | 461 MB, from 32 MB | At most 8 MB more, as with the same number of runs alone |

Honest load was 40 what-ifs at once, on two small areas with 80 workers each and F = 2,048. At f540fc5 no limit turned anything
away. A warm batch took 1.7 s at 60651ae, which has the limits, against 1.6 s at eb95a54. On a busier host it took 2.8 s at
f540fc5 against 2.2 s at eb95a54 (medians of nine). That comparison includes every other change between the two, and the cause was
not traced. In that series the count of evaluated what-ifs was 38 or 39 in five batches of 24, in both versions. It counted lines of
output that 40 commands shared, and it was a miscount. With unbuffered output a report and its newline were two writes, so two reports could share
a line: 40 commands that ended together gave 36 to 39 lines, and 40 reports. A report is now one write.

## What failed, and wrong guesses

- **The three figures in bold miss the aim of 1.5.** All are floods of handshakes from the very address that the honest
  command dials from. (`logins` is one, because the padded chain is refused and the attacker dials again.) The run itself took
  at most 1.49 times as long, and the rest is the command's wait for a new connection. Before a handshake is over, the address is all that tells callers apart.
  Queueing by the server name or the ciphers in the hello would improve this table, and stop no attacker who copies them.
- Dropping idle connections at once seemed enough. They came back at once too: 528,000 times in about 8 s, which cost the runs 46%.
  With `TCP_DEFER_ACCEPT` (f540fc5) it was 24,000 times, and 3%. An attacker who sends one byte still costs 27 to 40%.
- Doing the handshake in the listener lost the hint that Go's server gives to a caller without TLS. A test of the ports caught it.

## The same mistake elsewhere

- A replica remembered every login until it expired, for up to a week after the store had dropped it.
- Strangers' guesses at the page used up the ration that the first use of a real login needs. Addresses now share it.
- A compressed request could be a thousand times the bytes that were counted. A partner may no longer send one.

Floods of HTTP/2's own frames, such as pings, are bounded only by the party's bytes a second, and were not measured.
Nor were attacks on a gateway, whose ports have the same code.
