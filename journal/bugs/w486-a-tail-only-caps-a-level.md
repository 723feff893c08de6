# W486: a battery that a followed tail has charged is taken for empty (open)

**Found by** an independent test of [W463's fix](w463-the-worker-ignored-a-followed-tail.md).

**How it showed.** The next version charged it again, to 199% in all.

**Cause.** The tail's level is only an upper bound on the store's.

**Fix.** None yet. 0b1c8f99 made the tail's level exact, by a priced step in the last period that had passed. That caused [W539](w539-charged-by-a-tail-in-an-outage.md), and was undone.
A fix must first replay the tail's powers under today's files, in every format.

One part stays: a measured level in a period that has passed can back reserve (`test_a_store_at_a_known_level_still_holds_reserve`).

**Test.** `test_what_the_tail_has_stored_is_there` is expected to fail.

**Why it is hard.** A cap holds whether or not the tail was carried out, but an exact level holds only if it was. The worker gets the tail's plan and today's files, and not the files for which that plan was made.
So it must judge from today's files whether the store could have charged, and a model file or an operator's own solver hides that in its bounds. A wrong guess spends energy that is not there, which was W539.

**A second attempt failed too.** It restored 0b1c8f99 for the built-in format alone, and replayed the tail's powers under today's limits and outages of the store. That passed the tests of this bug and of W539.
But with a unit out and load shed in the hour of the charge, it credited 160 MWh that nothing could have supplied, and spent them. `test_a_battery_has_not_stored_what_no_unit_could_give` shows that, and passes with the cap.

No replay of the store can see this. The gateway counts a tail as followed if the area was cut off at any time in it, even after a revocation. Nor can the worker check the whole tail against today's files, since any new forecast fails that.
An exact level needs the gateway to record until when the tail was valid, and every format to step to it. That was not built. A measured level corrects the store.
