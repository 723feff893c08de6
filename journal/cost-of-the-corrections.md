# What the corrections cost

Each [bug's file](bugs/README.md#bugs-of-commit-5489f1a) gives the cost of its own fix. This page has their sum on an ordinary day, and
[the sentences that now promise less](#sentences-that-promise-less).

## The main job

```sh
python bench/main_job.py --seed 1 --intraday wind-forecast --from-period 12 --json
```

The two commits ran in turn, four times each after one run to warm up, on a machine with 32 cores that did nothing else.
Each figure is the median and the range.

| | 5489f1a | 5ca1027, with the first fix of nearly every bug |
|---|---|---|
| The day-ahead run, s | 3.2 (2.9 to 3.4) | 3.0 (2.9 to 3.2) |
| The intraday run, s | 1.8 (1.6 to 1.9) | 1.8 (1.7 to 1.8) |
| Processor time of the whole benchmark, s | 169 (157 to 176) | 165 (161 to 172) |

No difference shows. Both commits took 21 and 14 rounds, and found schedules of the same cost. This is one study. It says nothing of
small areas, which [are dearer without offers](bugs/s2-offers-need-consent.md), or of integer-only areas, which [take longer](bugs/w17-engines-stop-too-soon.md).

The same was done again after the later fixes, on another machine of that size.

| | 5489f1a | 4204ead8 |
|---|---|---|
| The day-ahead run, s | 3.3 (2.8 to 3.5) | 3.3 (3.2 to 3.4) |
| The intraday run, s | 1.9 (1.5 to 2.1) | 1.9 (1.7 to 2.0) |
| Processor time of the whole benchmark, s | 169 (144 to 179) | 185 (173 to 189) |

The runs take as long as before, with the same rounds and costs. The processor time, which includes starting the cluster, is 9% higher, though the ranges overlap.

[The sharpening of prices](bugs/w41-prices-near-a-step.md) came later, and has a cost that shows. These are three runs of each commit.

| | 5489f1a | 3506470f |
|---|---|---|
| The day-ahead run, s | 3.5 (3.4 to 3.8), in 21 rounds | 4.8 (4.7 to 5.5), in 49 rounds |
| The intraday run, s | 2.0 (1.9 to 2.1), in 14 rounds | 3.2 (3.1 to 3.4), in 44 rounds |

The whole benchmark used 18% more processor time. After the last fixes, three more runs of each gave much the same.

| | 5489f1a | 442e211a |
|---|---|---|
| The day-ahead run, s | 3.5 (3.1 to 4.0), in 21 rounds | 4.5 (4.3 to 4.7), in 49 rounds |
| The intraday run, s | 2.0 (1.8 to 2.1), in 14 rounds | 3.0 (3.0 to 3.3), in 44 rounds |
| Processor time of the whole benchmark, s | 198 (163 to 201) | 217 (207 to 232) |

With a slow area, [the check of prices](bugs/w35-price-of-a-scarce-hour.md#the-check-of-prices) adds a round to most runs, and a slow call to about one small study in eleven.

## Sentences that promise less

A reader who had written none of them compared the documents with those of 5489f1a. These say less than they did.

| What they now say | Why |
|---|---|
| A gap bound can be missing. The search can take over two minutes. A failover has taken 2.5 s. `answered` counts more than solver calls. A worker may open a port for its metrics. | The old sentences were false of 5489f1a too. |
| What-ifs get the *idle time* of an eighth of the processors. | That rule is unchanged, and never gave more. |
| An operator sees only its own ties' flows. | The old documents promised both this and the opposite: [S10](bugs/s10-other-areas-ties.md). |
| An open run keeps withdrawn limits for only 15 minutes. | To keep them for ever was the bug: [S14](bugs/s14-open-runs-and-blame.md). |
| A run that makes no headway gives way to a later one. | Not to was the bug: [B13](bugs/b13-hopeless-run-blocks-a-later-one.md). |
| A change is safe to repeat only with a ticket. *Log out* can fail. | Both were silently unsafe: [L2](bugs/l2-late-copies.md), [S9](bugs/s9-log-out.md). |
| A restarted group of one names no latest version until another group has answered, not even in a refusal. | It cannot tell its disk from an old copy, and so named old versions: [W13a](bugs/w13a-old-disks.md). |
| A gateway that has to ask for the latest version needs a majority of the coordinator's replicas. | One replica could lie: [S4](bugs/s4-messages-to-a-gateway.md). |
| A version is shown only once an area has it. | A restore could lose it: [L13](bugs/l13-void-acknowledged-version.md). |
| A backup fails without its archive, and some restores need one more step. | [L14](bugs/l14-backups-without-the-archive.md), [L4](bugs/l4-group-identity.md) |
| More prices are published as unknown. | They were wrong: [W5](bugs/w5-prices-of-kept-flows.md), [W35](bugs/w35-price-of-a-scarce-hour.md). |
| More files are rejected, and so is a run over forgotten outages. | They were misread or ignored: [W8](bugs/w8-model-files.md), [W9](bugs/w9-pypsa-plans.md), [W39](bugs/w39-matpower-files.md), [B26](bugs/b26-outages-for-a-queued-what-if.md). |
| On a horizon of one day, an own solver without a `start` cannot plan the last periods before midnight. | [B12](bugs/b12-present-period.md) |
| An own solver may be offered 1 MW on a closed tie, inside its area. | Its price cannot be found otherwise: [S22](bugs/s22-probes-beyond-the-limits.md). |
| A change to a file is checked against the accepted ties, and one unusable scenario stops a local `load`. A script that cancels a booked outage must name it. | Each used to succeed, and do harm: [B2](bugs/b2-revise-without-ties.md), [B15](bugs/b15-three-small-gaps.md), [L6](bugs/l6-over-twice.md). |
| An engine that is only installed is not imported. Small areas are dearer unless they consent to offers. | [S1](bugs/s1-code-from-a-study.md), [S2](bugs/s2-offers-need-consent.md) |
| An area's file may have 5 MiB when compressed. | The command now checks the gateway's limit beforehand, with a margin of 6%: [W7](bugs/w7-status-2.md). |
| An own solver that cannot ignore its costs gives no proof that no agreement exists. | Its proofs could be false: [W10](bugs/w10-false-proofs.md). |
| Pricing may stop on the dual residual, with a wide bound. | Feasible runs were refused: [H10](bugs/h10-pricing-without-end.md). |
| A replica needs room for two more copies when it rejoins, and one when it starts. The allowance is unchanged. | [L5](bugs/l5-damage-spread.md) |
| Relief can extend the default time for improving, and an unwanted call's second of grace can last longer. | [W17](bugs/w17-engines-stop-too-soon.md), [B23](bugs/b23-restarts-under-overload.md) |

None of these counts as a fix. Every other new exception is one of [the known issues](../README.md#known-issues), and its promise stands.
One had been written in as a rule, and is now [B57](bugs/b57-an-ends-first-step.md).
