# S8: a card outgrew its limit, and no revocation could be admitted

**State:** fixed.

**How it showed.** After about 350 revocations an area's card was over 16 KiB, and stayed so for good, even after a
rotation.

**Cause.** The card listed every revocation there had ever been.

**Fix.** The card leaves out certificates that expired more than a day ago and, for an area, those of a retired
authority. The coordination service keeps the latter, because a gateway follows its revocations by itself but not the
end of an authority, and its card has no limit. The party's own trust file keeps them all. An area with over 350 revoked
certificates that are still valid can rotate its authority, which ends them all, and the error says so.

**Tests.** `test_a_card_lists_only_the_revocations_that_still_matter` and the test after it, in
`tests/deploy/test_party.py`.

**Cost.** None. The card's format is unchanged.

**A second reader** found that a card which was already too large stayed so after its revocations had expired, until the
next new revocation. Running the last `tieline party revoke` again now writes a card that fits, and the error says so.
The way out by a rotation works even though the card in between cannot be admitted.
`test_a_card_that_has_grown_too_large_can_be_admitted_again` covers both.

**A third reader** read which revocations a card drops, for each role and through a rotation, and reran the tests and the review's script. Nothing was found.

**A fourth reader** revoked two certificates of one name, with open connections and one replica paused, at a coordinator and a gateway of three replicas each, and then 40 more of an area. None was served afterwards:
not by the woken replica, nor by the coordinator once it had admitted the card, nor by a replica that started alone after all six were killed, nor when all were back.

**A last audit** revoked 450 valid certificates of a worker, after which the card was admitted, and then 450 of an operator. That card was rejected with the advice above, and so was the next, until the rotation had ended.
So beyond 350 valid revocations, the coordinator learns of another only once the area has renewed its holders' certificates and retired its authority.
