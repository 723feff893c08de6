package ledger

import (
	"cmp"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
)

// Refusal is why a run publishes nothing.
type Refusal struct {
	Kind pb.Run_Refusal
	// Reason is for dispatchers. No operator is given it, or any part that is cut from it.
	Reason string
	Areas  []string
	// Told has the operators' texts, each made from the facts that its readers may know. It may be nil: see RefusalFor.
	Told *pb.Told
	// CancelledBy is empty unless a person has caused the refusal.
	CancelledBy string
}

// PublicRefusal is one whose reason every party may read.
func PublicRefusal(kind pb.Run_Refusal, reason string, areas ...string) Refusal {
	return Refusal{Kind: kind, Reason: reason, Areas: areas, Told: &pb.Told{ToOthers: reason}}
}

// AreasRefusal is one for which each of some areas has its own reason, which no other may read.
func AreasRefusal(kind pb.Run_Refusal, areas []string, reasons map[string]string) Refusal {
	refusal := Refusal{Kind: kind, Areas: areas, Told: &pb.Told{ToArea: map[string]string{}}}
	var texts []string
	for _, area := range areas {
		texts, refusal.Told.ToArea[area] = append(texts, reasons[area]), reasons[area]
	}
	refusal.Reason = strings.Join(texts, "; ")
	return refusal
}

// TextFor is empty if nothing has been written for an area.
func TextFor(area string, told *pb.Told) string {
	return cmp.Or(told.GetToArea()[area], told.GetToOthers())
}

// Declined is all that others learn of areas that stand in a run's way by their files, their consents or their stores.
func Declined(areas ...string) string { return strings.Join(areas, " and ") + " declined the run" }

// RefusalFor returns what an area's operator may know of a refused run.
func RefusalFor(area string, run *pb.Run) Refusal {
	seen := Refusal{Kind: run.Refusal, Areas: slices.Clone(run.AreasAtFault)}
	isOwn := slices.Contains(seen.Areas, area)
	switch seen.Kind {
	case pb.Run_REFUSAL_NO_AGREEMENT: // Those are the areas that are short.
		seen.Areas = slices.DeleteFunc(seen.Areas, func(other string) bool { return other != area })
	case pb.Run_REFUSAL_BAD_INPUT, pb.Run_REFUSAL_FILES_UNCONFIRMED, pb.Run_REFUSAL_DECLINED:
		if isOwn { // The kind would be true of the others too.
			seen.Areas = []string{area}
		} else if len(seen.Areas) > 0 {
			seen.Kind = pb.Run_REFUSAL_DECLINED
		}
	}
	seen.Reason = cmp.Or(TextFor(area, run.ReasonTold), seen.inWords())
	return seen
}

// inWords says no more than the kind and the areas do.
func (r Refusal) inWords() string {
	who := strings.Join(r.Areas, " and ")
	switch r.Kind {
	case pb.Run_REFUSAL_UNSPECIFIED:
		return ""
	case pb.Run_REFUSAL_DEADLINE:
		return "the deadline passed"
	case pb.Run_REFUSAL_NO_AGREEMENT:
		return "the areas found no flows that all of them can meet"
	case pb.Run_REFUSAL_CANCELLED:
		return "the run was cancelled"
	case pb.Run_REFUSAL_BAD_INPUT:
		return "the files of " + cmp.Or(who, "the study") + " do not fit the run"
	case pb.Run_REFUSAL_AREA_FAILED:
		return cmp.Or(who, "an area") + " failed"
	case pb.Run_REFUSAL_HORIZON_MOVED:
		return "another run moved the horizon on"
	case pb.Run_REFUSAL_FILES_UNCONFIRMED:
		return cmp.Or(who, "the coordinator") + " was restored from a backup, and its files had yet to be confirmed"
	case pb.Run_REFUSAL_DECLINED:
		return Declined(r.Areas...)
	case pb.Run_REFUSAL_OTHER_PROTOCOL:
		return cmp.Or(who, "the coordinator") + " had another release"
	}
	return "the coordinator could not complete the run: a dispatcher can see why"
}
