# W639: a gateway that had served nothing counted a plan as followed

**Found by** an independent test of the fix of W621, which caused one of the two forms.

**How it showed.** An area had a new plan that no version had. Its gateway's storage hung for 25 s, across the period in which that plan
departed, so the operator followed the published plan and emptied a battery. The next version had `followed`, and emptied it again.
Stopping the gateway's processes did the same, and had done so before W621. Killing them did not.

**Cause.** The group kept its leader, which took the whole stall for the coordinator's silence. Its first look afterwards found that the
gateway could serve the plan in force, and assumed that for all of that time.

**Fix.** Silence counts only within the stretch in which the store has been answering the leader (`gateway/uptime.go`). A gap of 3 s between
two reads begins a new stretch, as an election begins a new term. That covers both forms, whereas telling the store's errors from the
coordinator's would cover only the first. A stall is not a return, so it does not withdraw a plan that was in force before it.

**Tests.** `TestAPlanThatDepartsWhileTheGatewayCannotAnswerIsNotFollowed` fails without the fix.
`TestACutOffAreaFollowsAPlanThatItsGatewayServesBeforeOrAfterAStall` guards the other side.

**Cost.** The leader's looks at its vote serve as those reads. While a look is late, it reads one key about once a second. Not measured.

**What remains.** If the area was cut off and was served the plan before the stall, that plan stays followed, as it does after a crash. The
gateway cannot know whether its operator kept to it or went back to the published one.
