# A rule for each procedure

**Problem.** Three guarantees on reads were kept by lists, and new calls were left out of them. A cut-off replica served explanations from memory (S202), and two reads named a version
that no area had (B203). Each service was wrapped by hand in the interceptors that withhold and redact, and a new field was shown to operators unless somebody thought of hiding it.

**Decision.** Each group has one table, `policy.go`. A procedure's line gives its roles, whether it needs a majority, which versions it names, and what another party is shown.
A line that leaves any of those out closes the procedure. `rpc.Gate` enforces the table on the API and on the page, and a service can get its options nowhere else.

| Question | Chosen | Rejected, without a trial |
|---|---|---|
| Where do the rules stand? | In Go, beside the roles | Options in the `.proto` files: the two groups serve some procedures under different rules. |
| How is the majority checked? | The store notes in the call's context that it has answered. If it has not, the gate reads from it, even for "not found". | A read in every call, which would add a round trip to nearly all of them. |
| What is hidden? | Every field that `controlroom/reviewed.go` does not list | A list in a test alone, which would leave the program open by default. |

**What it found.** A coordinator of one replica named a version in `next_grid.kept_version`, and in the health report's standing votes, before any area had confirmed its disk.
Those now share the status's rule, and leave the version out.

**What it does not cover.** The gate cannot look into streams, which only gateways may open. It read no texts until [B473](bugs/b473-texts-name-an-unheard-version.md).

**Tests.** `TestEveryProcedureHasARuleThatKeepsTheGuarantees` goes over the service descriptors, and every field that an answer can hold. `TestAnAnswerFromMemoryStillNeedsAMajority` and
`TestARuleThatIsIncompleteOrCannotBeEnforcedClosesItsProcedure` test the gate. The older tests on real replicas remain.
