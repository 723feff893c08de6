package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// plantedBugs are edits to the production source, each of which the random schedules must catch.
// They are compiled in through an overlay, so the production code has no switch for them.
var plantedBugs = []struct {
	name, file, sound, buggy, breaks string
}{
	{
		"a gateway does not check the epoch", "protocol/gateway/leader.go",
		"if instruction.Epoch < l.epoch {", "if false {", oneRound,
	},
	{
		"a decision is acknowledged before it is durable", "protocol/publish/ledger/commit.go",
		"decided, err := l.Store.Write(ctx, decision)", "_, _ = l.Store.Write(ctx, decision); decided, err := true, error(nil)", "BROKEN",
	},
	{
		"an area in doubt gives a stale read", "protocol/publish/participant/latest.go",
		"s.member && len(s.prepared) == 0 && !doubted,", "s.member && len(s.prepared) >= 0 && !doubted,", wholeVersions,
	},
	{
		"an area votes before its plan is durable", "protocol/publish/participant/area.go",
		"if err != nil || stored {\n\t\treturn err", "if err != nil || stored {\n\t\treturn nil", "BROKEN",
	},
	{
		"the deadline has no allowance for skew", "protocol/publish/ledger/commit.go",
		"durable.Add(SkewAllowance).Before", "durable.Before", inTime,
	},
	{
		"a decision ignores the gate closure", "protocol/publish/ledger/commit.go",
		"if IsTooLate(durable, closes) {", "if false {", closedPeriods,
	},
	{
		"a decision trusts the earliest reading of the clocks", "protocol/publish/ledger/commit.go",
		"durable := read.Latest", "durable := read.Earliest", "BROKEN",
	},
	{
		"a replica trusts its own clock", "host/clock/clock.go",
		"if g.Size == 1 {", "if g.Size >= 1 {", trueTimes,
	},
	{
		"a decision does not compare the base version", "protocol/publish/ledger/commit.go",
		", store.CounterAt(publish.LatestKey, latest)}", "}", "BROKEN",
	},
	{
		"an area prepares an overtaken run's plan from older files", "protocol/gateway/workspace.go",
		"return !proto.Equal(copied, &inForce), err", "return !proto.Equal(copied, copied), err", noOlderFiles,
	},
	{
		"a gateway names a result by its round without its branch", "protocol/gateway/run.go",
		"if result.Job == wanted.Job && (same || reusable) {",
		"if result.Job == wanted.Job && (same || reusable) || result.Epoch == wanted.Epoch && result.Round == wanted.Round {", ownAnswer,
	},
	{
		"a gateway holds a plan from other files", "protocol/absence/hold.go",
		"!areafiles.SameFiles(then, today)", "false", heldAsItWas,
	},
	{
		"a gateway installs a version on a liar's word", "protocol/publish/participant/corroborate.go",
		"return version.Number <= installed || voted && ", "return version.Number <= installed || (voted || true) && ", "BROKEN",
	},
	{
		"a gateway takes a liar's word for the latest version", "protocol/publish/participant/latest.go",
		"a.Inquire = a.inquireOfMajority", "_ = a.inquireOfMajority", wholeVersions,
	},
	{
		"a certificate leaves out a tie", "protocol/publish/certificate.go",
		"for _, flow := range proposal.Flows {", "for _, flow := range proposal.Flows[min(1, len(proposal.Flows)):] {", "a restore would give",
	},
	{
		"a restore uses a number that is in doubt", "protocol/publish/recovery/recovery.go",
		"ceiling > latest ||", "", "BROKEN",
	},
	{
		"a gateway lets out offers without consent", "protocol/gateway/consent.go",
		"answer.OfferedMw = nil", "_ = answer", private,
	},
	{
		"an absent area answers alone", "protocol/publish/participant/latest.go",
		"alone && s.standing.GetLastVersion() <= s.installed,", "alone,", wholeVersions,
	},
	{
		"an absent area names its flows while it awaits a decision", "protocol/absence/standing.go",
		"} else if !knows {", "} else if !knows && false {", ownFlows,
	},
	{
		"an absent area keeps no plan", "protocol/publish/participant/standing_vote.go",
		", store.Record(StandingPlanKey, offer))", ")", confirmedFlows,
	},
	{
		"a decision without an absent area does not compare the revocations", "protocol/publish/ledger/commit.go",
		"append(decision.If, provided...)", "append(decision.If, provided[:0]...)", votesEnd,
	},
	{
		"an absent area's flows are not compared with the limits", "protocol/frozen/flows.go",
		"if !(beyondMW(mw, period) <= slackMW+roundingMW) {", "if false {", withinLimits,
	},
	{
		"a restore skips one number, whoever was absent", "protocol/publish/recovery/replies.go",
		"newest+1+frozen.VoteLasts)", "newest+1)", "BROKEN",
	},
	{
		"a slot is started without comparing the timetable", "protocol/publish/ledger/slots.go",
		"If: []store.Condition{unchanged}", "If: []store.Condition{unchanged}[:0]", onceASlot,
	},
	{
		"a version leaves on the word of a copy that has since been lost", "protocol/publish/archive/move.go",
		", store.CounterAt(fenceKey, fence)}", "}", noCopyLeft,
	},
	{
		"any majority can say that it has no copy because there is none", "protocol/publish/archive/copies.go",
		"mayNotExist && whole && ", "mayNotExist && (whole || true) && ", readAsStored,
	},
}

func TestTheSchedulesCatchPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("each bug needs a build")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			overlay := plant(t, filepath.Join("..", "..", bug.file), bug.sound, bug.buggy)
			test := "^TestSchedules$"
			if bug.breaks == onceASlot {
				test = "^TestSchedulesWithATimetable$"
			} else if strings.Contains(bug.name, "copy") {
				test = "^TestSchedulesInWhichReplicasLoseArchivedFiles$"
			} else if strings.Contains(bug.name, "absent") {
				test = map[bool]string{false: "^TestSchedulesWithAbsences$", true: "^TestSchedulesWithAbsencesAndRestores$"}[strings.Contains(bug.name, "restore")]
			} else if bug.breaks == closedPeriods {
				test = "^TestSchedulesWithClosingGates$"
			} else if bug.breaks == heldAsItWas {
				test = "^TestSchedulesWithSolversDown$"
			} else if bug.breaks == ownAnswer {
				test = "^TestSchedulesWithSideBranches$"
			} else if strings.Contains(bug.name, "liar") {
				test = "^TestSchedulesWithALyingReplica$"
			} else if strings.Contains(bug.name, "restore") {
				test = "^TestSchedulesWithARestoreJustAfterADecision$"
			} else if strings.Contains(bug.name, "offers") {
				test = "^TestSchedulesWithOffersAndBands$"
			} else if strings.Contains(bug.name, "clock") {
				test = "^TestSchedulesWithAWrongClock$"
			}
			output, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-run", test, ".", "-promise", bug.breaks).CombinedOutput()
			for line := range strings.Lines(string(output)) {
				if strings.Contains(line, "BROKEN") && strings.Contains(line, bug.breaks) {
					t.Log(strings.TrimSpace(line))
					return
				}
			}
			t.Errorf("no schedule showed %q:\n%s", bug.breaks, output)
		})
	}
}

// plant returns an overlay in which a file has one edit.
func plant(t *testing.T, file, sound, buggy string) string {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	source, err := os.ReadFile(file)
	check(err)
	if n := strings.Count(string(source), sound); n != 1 {
		t.Fatalf("%s has %q %d times, so the bug must be planted anew", file, sound, n)
	}
	folder := t.TempDir()
	edited, overlay := filepath.Join(folder, "edited.go"), filepath.Join(folder, "overlay.json")
	check(os.WriteFile(edited, []byte(strings.Replace(string(source), sound, buggy, 1)), 0o600))
	replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{file: edited}})
	check(err)
	check(os.WriteFile(overlay, replacements, 0o600))
	return overlay
}
