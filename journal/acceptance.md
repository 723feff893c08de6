# Accepted ties, and what answers reveal

## The problem

The border's tests looked for private names and numbers in the messages, and found none. They did not ask what the permitted
numbers add up to. At eb95a54 a gateway answered any task for any ties. In an earlier trial on an area of 319 units, an invented tie
of a million MW recovered 602 of its 783 cost segments in 292 calls, and the gateway logged nothing. A dispatcher with only public
patches got its spare capacity and demand, by forcing 28 GW over a tie of 3.5 GW.

[The rule](../docs/daily-use.md#accept-your-ties) is now that an area answers only for the ties and limits that its operator has accepted.

## Where to enforce it

None of these was timed. They differ in whom they must trust.

| Option | Against it |
|---|---|
| At the coordinator, when a run is submitted | It stops a dispatcher, but not whoever holds the coordinator's key. |
| In the worker | Every operator's own solver would have to get it right, and a run that is declined would still take a worker. |
| Check the exports in each answer | A residual or a certificate has no exports, and still depends on the limits. |
| **At the gateway, on the brief** | Chosen. The brief is public, so the gateway needs to read no model, and a refusal says nothing about one. |

Targets need no check. With targets and a `flow_t0_mw` of a million MW either way, neither built-in solver exported beyond
its limits in any of five kinds of task.

## What comparing limits alone would have missed

- **The brief can change in mid-run.** Every order repeats it, and a worker reads its inputs some time after the job is offered. The
  gateway gave the worker the *latest* order's brief. So a coordinator could have had a job offered for a narrow brief, and then
  swapped in a wide one. Workers now get only the last brief that was admitted.
- **A tie listed twice** carries twice its limit. **Swapped ends** turn the forward limit into the reverse one.
- **A range can be empty:** a limit of 100 with a reverse limit of −28,000 is narrower in both numbers.
- **An intraday run lists ties that no longer exist,** closed, to keep their past. Those pass only if the gateway's own copy of the base
  version has them.
- **A file can force a flow in every period,** so that its largest limit is negative and closing the tie would count as widening it.
  An accepted limit is therefore never below zero.
- **A local `load` changes thirteen groups one after another.** If the gateways went first, a run on the old grid would be declined when
  a tie narrows, and if they went last, one on the new grid when it widens. So they accept both grids, then the coordinator loads, and then they drop the old one.

## The list of answered runs

| Option | Against it |
|---|---|
| Count in memory, and write each second | A leader that dies loses calls, and a short run altogether. That is the run that an intruder wants lost. |
| A write of its own for each call | It doubles the writes in a round. |
| **Add the entry to the write that stores each answer** | Chosen. It costs a run one more read and write at its start, and none after that. |

With a gateway's leader killed in mid-run on a real cluster, the list had 46 calls and the coordinator 46 solves. An entry with one tie took
130 bytes. After 20,152 runs, nearly all of them declined what-ifs, the list had the last 20,000, and reading them all took 0.23 s.
Entries are stored under the gateway's own numbers. Under the runs' names, the coordinator could have chosen which is dropped next.

A cap on what-ifs cannot bind the coordinator itself, which says whether a run is one. A cap on all calls could, but it would let an
ordinary hard day refuse a schedule. So there is none, and the list is the safeguard.

## What a neighbour sees

An area with no schedule answers at once and only once, so `solves` and `waiting_for` named it although the reason was blanked. The redaction
was a call that each handler had to remember. It is now one interceptor, with a rule for each type of message. Looking for siblings found three:

- The reason for a missed deadline listed the areas that were waited for.
- `last_heard` in the page's health moved with each answer.
- The page shared one overview among all areas, which had been harmless while all were shown the same. Each organisation's pages now need
  two of a replica's 20 reads a second. With more than ten organisations watching at one replica, pages refresh less often than each second.

## What is still revealed

[The guarantees](../docs/guarantees.md#what-the-answers-reveal) have the figures. Two of them were not what we expected.

**The rule hides less of the curve than we thought.** The generated ties carry 29 to 43% of a large area's peak demand, and demand itself moves
the marginal unit over 48 periods. So 290 calls within the real limits expose a price of 38 to 55% of the units, against 45 to 76%
with invented ones. What the rule does remove is the ends of the curve: on an ordinary day no probed area could be pushed to the limit of its capacity.

**"Never a cost itself" was true only in form.** A residual at multipliers of zero was 43 to 70% of the cost of going alone on an ordinary day,
and up to all of it on a scarce one. Our first measurement divided by the cost of the area's plan in the run, and got 162% for an area that imports much.

The first measurement of an outage took the median change in exports, and found none. The first answer is often at the ties' limits, and the
outage then shows in the price instead.

Rounding the multipliers would hide the exact slopes. We did not try it, since it changes what the method converges to, and a price to three digits
is as useful to a rival.
