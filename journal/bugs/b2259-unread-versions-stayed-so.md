# B2259: A restored gateway never got the flows that it had passed over

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** One damaged file in the coordinator's archive left a restored gateway with only the numbers of all
archived versions since its backup, even after the repair.

**Cause.** Runs must not wait for the archive, so the gateway installs such versions unread (H11). Nothing ever stored
their content.

**Fix.** The gateway's leader looks once at each version, lists the unread ones, and asks for them every 2 s, going on
behind whichever failed last. A majority of the coordinator must agree, as for any version that the area has not voted
for. This also mends stores of earlier releases. Passing over only the damaged file was considered and not built: an
archive that hangs or is unmounted would need the completion anyway, and then one mechanism is enough.

**Test.** `TestARestoredGatewayComesToHaveEveryVersionThatTheCoordinatorCanRead`, with the placeholder in the store,
being moved, and archived.

**Cost.** One small write for each version. A version that was archived before it was completed stays in the store,
since no file changes.
