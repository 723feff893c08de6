package coordinator

import (
	"fmt"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

func toldOf(area string, refusal ledger.Refusal) ledger.Refusal {
	return ledger.RefusalFor(area, &pb.Run{Refusal: refusal.Kind, Reason: refusal.Reason, AreasAtFault: refusal.Areas, ReasonTold: refusal.Told})
}

func TestNoAreaIsGivenTheProofThatAnotherIsShort(t *testing.T) {
	full := ledger.AreasRefusal(pb.Run_REFUSAL_DECLINED, []string{"west"}, map[string]string{"west": "the store of west is full"})
	for _, unable := range []map[string]ledger.Refusal{nil, {"west": full}} {
		l := &Leader{latest: publish.Base{Version: &pb.Version{}}}
		r := &run{Run: &pb.Run{Request: &pb.SubmitRunRequest{}}, grid: &pb.Grid{Areas: []string{"west", "mid", "east"}}}
		r.unable = unable
		r.noteObstacle("west", pb.Run_REFUSAL_NO_AGREEMENT, flowsFixedClause+"no agreement exists: east is short")
		l.areasToHold(r, []downArea{{area: "west", cause: "the store of west is full", publicCause: "west is away", final: true, silent: true}})
		late := frontend.MissedDeadline(&pb.Progress{WaitingFor: []string{"west", "east"}}, "", r.stuck)
		for _, refusal := range []ledger.Refusal{r.refusal, late} {
			own, others := toldOf("west", refusal).Reason, toldOf("mid", refusal).Reason
			if !strings.Contains(refusal.Reason, "east is short") || !strings.Contains(own, "full, and cannot be held: with its flows fixed") ||
				strings.Contains(own+others, "east") || strings.Contains(others, "full") || strings.Contains(others, "fixed") {
				t.Errorf("of %q, the west is told %q, and the others %q", refusal.Reason, own, others)
			}
		}
	}
}

func TestNoOtherAreaIsToldWhoIsStillSolving(t *testing.T) {
	stuck := downArea{area: "far south", cause: "the solver of far south is too late"}.stuck("other files", "other files")
	late := frontend.MissedDeadline(&pb.Progress{WaitingFor: []string{"east", "far south"}}, "", stuck)
	for _, area := range []string{"south", "far south"} {
		told := toldOf(area, late).Reason + ledger.TextFor(area, stuck.Told())
		if strings.Contains(told, "far south") != (area == "far south") || strings.HasSuffix(told, "other files") != (area == "far south") || strings.Contains(told, "east") {
			t.Errorf("the %s is told: %s", area, told)
		}
	}
}

func TestOnlyAnAreaItselfIsToldThatItsFilesAreUnusable(t *testing.T) {
	for _, areas := range [][]string{{"south"}, {"south", "west"}} {
		r := &run{}
		r.refuseFor(&method.Failure{Refusal: pb.Run_REFUSAL_BAD_INPUT, Reason: fmt.Sprint("the files of ", areas, " are unusable"), Areas: areas})
		if told := toldOf("north", r.refusal); told.Kind != pb.Run_REFUSAL_DECLINED || told.Reason != ledger.Declined(areas...) {
			t.Errorf("the north is told %v", told)
		}
		if told := toldOf("south", r.refusal); told.Kind != pb.Run_REFUSAL_BAD_INPUT || strings.Contains(fmt.Sprint(told), "west") {
			t.Errorf("the south is told %v", told)
		}
	}
}
