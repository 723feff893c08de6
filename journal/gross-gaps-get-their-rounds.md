# A gross gap gets all its rounds

**Problem.** A run could stop after a number of attempts or one whole sweep although its gap was gross (W1702). That measures effort, and not quality.

| Option | Verdict |
|---|---|
| Go on until 80% of the deadline | Not built. Much of a gross gap is often the relaxation's, so good schedules would take twelve minutes, and their results would depend on the machine. |
| **Count only rounds without a gain,** which are 884 to 1,500 at such a gap | Built. The count of attempts and the end of a sweep no longer stop it. |

**It did not mend W1702,** whose seed 820508 is still 15.6% dear, and stops after 139 s of 900. So a run can still stop with a gross gap and time to spare. What this gains over many studies was not measured. [A change to the sweep](what-a-window-spends.md) has since mended that seed.

**Sixty areas search from a gap of 3% again.** 7510baae had raised that to 7% and changed the test to match, and no entry has a measurement for it.
The old test is back. Their limit of 28 rounds without a gain stays. The time that this costs at sixty areas was not measured.
