# B15: a moved gateway of one, `load` with a bad scenario, and `validate` with a short file

**State:** fixed, but for a limit that [has no fix](../limits-without-a-fix.md): the workers of a gateway whose only machine is lost must be enrolled again. `test_workers_follow_a_gateway_of_one_that_moves` covers that.

**A gateway of one replica moved, and its workers did not find it.** They learn new addresses from their gateway, and
`party move` offered the new trust file only at the new address. It now offers it to the old machine too. If that is lost,
nothing can reach the workers, which talk to nobody else. The command then says to enrol them again, which gives them the
file. `test_workers_follow_a_gateway_of_one_that_moves` has both cases.

**A local `load` exited 0 with an unusable scenario.** It shared `up`'s rule of skipping it with a warning. It now checks
the scenarios that are due before it loads anything, and exits 2. `test_a_refused_command_has_changed_nothing` shows it.
Such a scenario is read twice, and must be mended or removed before the rest of the study can be loaded with `load`.

**`validate` passed a file whose `start` did not cover the horizon.** Only a run placed the files in time. If the grid has
a `start`, `validate` now does too. `test_validate_rejects_a_file_that_does_not_cover_the_horizon` shows it.

**Cost.** One unusable scenario now stops a whole `load`. No format or protocol changes.

**A second reader** holds that the remainder breaks the runbook's "You do not need to restart or edit anything else", which had no
exception before. A worker has no port on which it could be told, and dials only the addresses in its trust file. When all of those
are dead, nothing can reach it, short of a new directory service. Giving the replica a host name that moves with it needs no `move`.
[No fix is possible](../limits-without-a-fix.md#a-worker-whose-gateway-has-gone).
The expected failure is `test_workers_find_a_gateway_of_one_whose_machine_was_lost`.

**A third reader** gave `load` and `validate` seven odd scenarios, and they agreed on each. `validate` rejected every file that began too early, too late or between two periods, also with `--area`,
and an LP model and a PyPSA network that did not cover the horizon.

## Tests that no longer exist

- `test_workers_find_a_gateway_of_one_whose_machine_was_lost` has given way to `test_workers_follow_a_gateway_of_one_that_moves`.
