# S9: "Log out" reported a success that it did not have

**State:** fixed.

**How it showed.** Without a majority the page said "You are not logged in", but the login was still stored, and its
link later started a run.

**Cause.** The page forgot the login whether or not a replica had ended it.

**Fix.** It forgets the login only once the group has ended it. Otherwise it says that logging out failed, and keeps the
login so that the user can try again. Both pages share this code.

**Test.** `test_a_log_out_that_no_replica_has_taken_says_so` in `tests/page/test_browser.py`.

**Cost.** None.

**A second reader** read the change and its neighbouring cases, ran its tests, and found nothing.

**A third reader** found that a replica which does not accept the holder's certificate, as with a wrong clock, answered
401 and left the login stored. The page took that for a log-out, while the other replicas still honoured the link. Such a
replica now ends the login (`TestALogOutEndsALoginEvenAtAReplicaThatDoubtsItsCertificate`).

**A last audit** logged out at a real replica without a majority, which answered 503. After a restart the login still worked, as the page would have said, and a second try ended it.

## Tests that no longer exist

- `test_a_log_out_that_no_replica_has_taken_says_so` has given way to `test_a_log_out_hides_the_data_at_once_and_ends_the_login_when_it_can`.
