package method

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// surveying comes first in a run whose ties have reactances. Each area that a loop may pass through tells the reactances
// between its own ties, and one that has contingencies is then given its outside equivalent. That takes no solver, so
// even a slow area is waited for.
type surveying struct {
	Heard map[int]survey // by area
	// AskedAgain is set once the areas whose consent an equivalent needs have been asked a second time.
	AskedAgain bool
}

// A survey is what an area has said besides its Thevenin matrix.
type survey struct {
	NeedsOutside, SharesEquivalent bool
	// BaseMVA is 0 if the area's lines have none.
	HasLines bool
	BaseMVA  float64
}

func needsSurvey(b *branch) bool { return b.run.Coupling.Meshed() && !b.run.Surveyed }

func startSurveying(b *branch) stage { return &surveying{Heard: b.run.heldSurveys()} }

func surveyTask(*area) *pb.Task { return &pb.Task{Kind: &pb.Task_Survey{Survey: &pb.SurveyTask{}}} }

func (s *surveying) step(b *branch) event {
	r, m := b.run, b.Market
	// An area with a single tie is asked only for its consent. If it is held, it cannot be, but nothing of it is in any equivalent.
	b.askOnly(func(a *area) bool {
		_, heard := s.Heard[a.Index]
		return !heard && (a.meshed() || !r.isHeld(a.Index) && (len(s.securedBeside(r, a.Index)) > 0 || s.sharedBeside(r, a.Index)))
	}, surveyTask)
	if len(b.Calls) > 0 {
		return pending
	}
	if !s.AskedAgain { // A consent may have been withdrawn while another area was waited for.
		s.AskedAgain = true
		b.askOnly(func(a *area) bool {
			return s.Heard[a.Index].SharesEquivalent && !r.isHeld(a.Index) && len(s.securedBeside(r, a.Index)) > 0
		}, surveyTask)
		if len(b.Calls) > 0 {
			return pending
		}
	}
	if r.Failure = s.conclude(r); r.Failure != nil {
		b.stop()
		return pending
	}
	for _, a := range m.Areas {
		if !s.Heard[a.Index].SharesEquivalent && len(r.Coupling.Joined(a.Index)) > 0 {
			r.KeepsEquivalent = append(r.KeepsEquivalent, a.Index)
		}
	}
	if r.Surveyed, r.Surveys = true, s.Heard; r.Base.Warm {
		m.clear()
	}
	if r.Base.FlowsMW != nil { // A version has no market flows, so today's stand in until the areas have answered.
		r.Base.FlowsMW = slices.Concat(r.Base.FlowsMW, m.FlowsMW[len(r.Base.FlowsMW):])
	}
	return started
}

func (s *surveying) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	if a.State = 0; s.Heard == nil {
		s.Heard = map[int]survey{}
	}
	s.Heard[a.Index] = survey{answer.GetNeedsOutside() && a.meshed(), answer.GetSharesEquivalent(), answer.BaseMva != nil, answer.GetBaseMva()}
	if name := b.run.Names[a.Index]; a.meshed() && b.run.Coupling.Describe(a.Index, answer.GetThevenin()) != nil {
		b.run.Failure = &Failure{pb.Run_REFUSAL_BAD_INPUT, "the reactances of " + name + " cancel, so no power flow exists", []string{name}}
	}
}

// securedBeside lists the other areas of an area's joined network that need an outside equivalent.
func (s *surveying) securedBeside(r *Run, area int) []int {
	return slices.DeleteFunc(r.Coupling.Joined(area), func(other int) bool { return !s.Heard[other].NeedsOutside })
}

// sharedBeside reports whether another area of its joined network has consented, so that a descent may use the consent of all.
func (s *surveying) sharedBeside(r *Run, area int) bool {
	return slices.ContainsFunc(r.Coupling.Joined(area), func(other int) bool { return s.Heard[other].SharesEquivalent })
}

// conclude works out the outside equivalents, unless the areas' files do not fit each other.
func (s *surveying) conclude(r *Run) *Failure {
	heard := slices.Sorted(maps.Keys(s.Heard))
	those := func(holds func(area int) bool) []string {
		chosen := slices.DeleteFunc(slices.Clone(heard), func(area int) bool { return !holds(area) })
		return table.Each(chosen, func(area int) string { return r.Names[area] })
	}
	if silent := those(func(area int) bool { return !s.Heard[area].SharesEquivalent && len(s.securedBeside(r, area)) > 0 }); len(silent) > 0 {
		return &Failure{pb.Run_REFUSAL_BAD_INPUT, fmt.Sprintf("share_equivalent: must be true in the files of %s, because another area's "+
			"contingencies are judged on the network that ties with a reactance join", strings.Join(silent, ", ")), silent}
	}
	if unclear := those(func(area int) bool { return s.lacksBase(r, area) }); len(unclear) > 0 {
		return &Failure{pb.Run_REFUSAL_BAD_INPUT, fmt.Sprintf("base_mva: the files of the network that joins %s differ in it, so grid.json "+
			"and the file of each area with lines must give it", strings.Join(unclear, ", ")), unclear}
	}
	if area := r.Coupling.AddOutsides(slices.DeleteFunc(heard, func(area int) bool { return !s.Heard[area].NeedsOutside })); area >= 0 {
		return &Failure{Refusal: pb.Run_REFUSAL_BAD_INPUT, Reason: "the reactances beyond " + r.Names[area] + " cancel, so it has no outside equivalent"}
	}
	return r.fitHeldLoops()
}

// lacksBase reports whether an area's lines or its ties have no base, and the other files of its joined network differ in theirs.
func (s *surveying) lacksBase(r *Run, area int) bool {
	c, own := r.Coupling, s.Heard[area]
	if !own.HasLines || own.BaseMVA != 0 && c.BaseMVA != 0 {
		return false
	}
	stated := map[float64]bool{c.BaseMVA: true, own.BaseMVA: true}
	for _, other := range c.Joined(area) {
		stated[s.Heard[other].BaseMVA] = true
	}
	delete(stated, 0)
	return len(stated) > 1
}

// Outside returns the equivalent that belongs in an area's briefs, or nil.
func (r *Run) Outside(area string) *pb.OutsideEquivalent {
	outside := r.Coupling.Meshes[slices.Index(r.Names, area)].Outside
	if outside == nil {
		return nil
	}
	return &pb.OutsideEquivalent{Susceptances: outside.Susceptances.Flatten(), Cases: outside.Cases}
}
