# S2: small areas sent their supply curves without consent

**State:** fixed.

**How it showed.** In an ordinary run of four small areas, others were told over 40 exact segments of units' cost curves.

**Cause.** Every area of under 100 units made offers, and had no way to refuse.

**Fix.** Offers need `"share_offers": true` in the area's file. A worker makes none without it, and the gateway removes `offered_mw` and
`residual_change` from each answer as it sends it, so that an older or faulty worker, or a stored answer, cannot leak them. Bids are built from offers
alone: an area without one only passes power through, at its present net export. `tieline generate --share-offers` consents.

**Tests.** `TestAGatewayLetsOutOnlyWhatItsFilesConsentTo`, `test_an_area_that_has_not_consented_makes_no_offer`, and
`test_only_the_areas_that_consent_make_offers`, in whose recording two areas consent and one does not.

## Each field that leaves an area

A second reader, who did not write `border.proto`, went through every field that `border_fields.txt` lists as leaving.

| Fields | Ruling |
|---|---|
| `Answer.exports_mw`, `relaxed_exports_mw` | Tie values. Their rows of market flows exist only with `share_market_flows`, without which the run is declined. |
| `Answer.multipliers` | Multipliers. |
| `Answer.typical_price` | A starting multiplier, to one digit. |
| `Answer.residual` | A residual. See S13 for what it reveals. |
| `Answer.excess_mw`, `shortfall` | Residuals of feasibility. |
| `Answer.offered_mw` | A supply curve. **It needs `share_offers`.** |
| `Answer.residual_change` | A finer difference of costs than the residual. **It needs `share_offers`.** |
| `Answer.thevenin` | Numbers from the network. **It needs `share_market_flows`.** The gateway used to pass it on in a run without reactances if a worker sent it, and now removes it. |
| `Answer.status`, `bounded`, `unproven`, `plans_only` | Control: how the call ended, and which tasks the engine can do. |
| `Answer.no_prices` | Control, added with W5: the area has its own solver, and this answer does not show its price on a held tie. It carries no number. |
| `Answer.multipliers` for a `BoundTask` | Multipliers, one for each tie and period, as a built-in solver sends in every round. The steps that measure them stay in the area. `BoundTask.terms` and `KeepTask.hurried` only enter it: the terms are its own targets, multipliers and weights, as in a `PriceTask`, and derive from no offer. |
| `Answer.no_solver_call` | Control. In reply to an offer task it used to tell whether the area had 100 units. Without consent it is now always set. |
| `Answer.state` | Control: a random name that the gateway draws. |
| `Report.epoch`, `sequence`, `Receipt.orders_in_hand`, `Recollection.highest_epoch` | Control: the coordinator's own numbers. |
| `Report.answer`, `decline`, `receipt`, `recollection`, `Recollection.installed`, `prepared`, `Holding.version`, `ties`, `Version.key`, `flows` | Envelopes of the other fields. |
| `Report.vote` | Control: whether a plan is stored, or still stands. |
| `Decline.cause`, `tie` | Control: they follow from the brief, the accepted grid and the operator's settings. |
| `Receipt.ahead`, `no_worker`, `files_unconfirmed`, `upgrade`, `Recollection.restored`, `leaving`, `Inquiry.leaving` | Control: the state of the nodes, and the operator's decisions. |
| `LocateRequest.certificate_expiring`, `store_filling`, `store_full`, `replicas` | Control: the state of the nodes. |
| `Inquiry.installed_version`, `runs`, `Recollection.installed_version`, `Version.number`, `void`, `repeats`, `absent`, and all seven of `PlanKey` | Control: names and numbers that the coordinator gave. The digest is of the agreed flows. |
| `Flow.tie`, `mw` | Tie values, as agreed. |
| `Version.origin`, `unread`, all eight of `Origin`, `PlanKey.back_to_version`, `Recollection.earlier`, `Receipt.installed_version`, `Inquiry.archived` | Control, new in protocol 4: what the coordinator said of its versions, and which of those the area has or needs. |
| `Inquiry.forgetful`, `newcomer` | Control, added with W13: the state of the area's store. |
| `Version.secret`, `origin_signature`, `Holding.seal`, `origin_key`, both fields of `Token` | Control: random numbers and signatures that the coordinator made. |
| `Report.starting_flows`, `StartingFlows.flows` | Tie values, added with W1: the area's own flows in one period of an earlier plan. |
| `StartingFlows.rolled`, `Version.voucher` | Control, added with W1 and L19: what the coordinator said in an earlier brief, and a code that it made. |
| `Inquiry.with_ties`, `Version.ties` | Control and tie values, added with L30: a constant of the release, and the area's own ties as the coordinator sent them. |
| All nine of `Tie` | Tie values: the public grid, as the coordinator sent it. |

## Cost

We rehearsed the 50 small studies of [the earlier figures](../earlier-figures.md#fifty-small-studies) again without consent. None was refused or invalid. Of the 47 with a central
reference, four were over 0.5% too dear where one had been, and the worst went from 0.52% to 2.8%. All four have 5 to 15 units in an area. With consent, on the same code, those four were
within 0.57%. The median run of that kind now uses its whole two minutes.

The gateway reads the area's files once more in each run. An area's consent is enforced once its own gateway has been upgraded: an
older gateway with older workers still sends offers. An upgraded coordinator drops those on arrival, so they become nobody's bids. Older workers reject a file that has the new field.

**A second reader** went through the schema again, field by field, and agrees with each ruling. The gateway's test covers scenarios that give and withdraw consent, and workers that offer regardless.
No leak was found. `Version.secret`, `Holding.seal` and both fields of `Token` came later, with S13, and are control: random numbers that the coordinator chose. The changed tests keep offers under test, and are as strict.

**A third reader** recorded the border of a real cluster of four small areas, two of which consented. Consent was then moved by a scenario and by revisions, and one area was in turn integer-only, slow, and served by a worker of 5489f1a.
No area without consent sent either field, and no segment of its cost curves reached anybody, although such areas were asked for offers in four of the runs. In those runs the segments of the consenting areas did arrive, so the search can find them.

**A fourth reader** sent all thirteen kinds of task to a real area without consent, in the coordinator's place, and got neither field. Four values of `share_offers` that are not booleans were rejected.

**A last audit** compared the table with `border_fields.txt`, and added the rulings that four later fields lacked. Of the fields that enter an area, only `PlanKey.digest` tells it something of other ties: see S20.
In over 1,100 random tasks, which included offers, two real areas without consent sent no offer, `residual_change` or Thevenin matrix.
