package method

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// A slow area cannot afford the dozens of rounds that fixing and settling take. It fixes all its units
// first, in one call, and is then anchored: a stiff supply curve answers for it while the others fix
// and settle, and it is next called to confirm. The flows at its ties then follow its plan, and the
// others make up for whatever it could not do. Two calls are usually all that it gets.

func anchored(a *area) bool { return a.Anchored }

// unlessAnchored leaves the anchored areas out of a round.
func unlessAnchored(taskFor func(*area) *pb.Task) func(*area) *pb.Task {
	return func(a *area) *pb.Task {
		if a.Anchored {
			return nil
		}
		return taskFor(a)
	}
}

// anchorSlowAreas reports whether every slow area is anchored, and asks the rest to fix their units.
func (f *fixing) anchorSlowAreas(b *branch) bool {
	m := b.Market
	done := func(a *area) bool { return a.Anchored || !b.run.Budget.slow(a.Index) }
	for _, a := range m.Areas {
		if !done(a) && !b.busy(a) && a.Integral {
			m.anchor(a)
		}
	}
	b.ask(func(a *area) *pb.Task {
		if done(a) {
			return nil
		}
		m.stiffenArea(a, m.settings.SlowAreas.LoneStiffening)
		return f.task(b, a, 1, 2) // It will get no other turn to polish.
	})
	return m.every(done)
}

// reviewAnchors anchors the areas that have turned slow since fixing, and frees those that are slow no
// longer: two failovers in a row look like a slow area too.
func reviewAnchors(b *branch) {
	for _, a := range b.Market.Areas {
		switch slow := b.run.Budget.slow(a.Index); {
		case slow && !a.Anchored && !b.busy(a):
			b.Market.anchor(a)
		case !slow && a.Anchored:
			a.Anchored = false
			b.Attempt.restoreCurve(a)
		}
	}
}

func (m *market) anchor(a *area) {
	a.Anchored, a.Curve.ExportsMW = true, a.Latest.ExportsMW
	m.stiffenArea(a, m.settings.SlowAreas.AnchorStiffening)
}

// followTargets presumes that an anchored area can meet its new targets. Confirming will tell.
func (a *area) followTargets() {
	if a.Anchored && !(a.Confirmed && a.within(toleratedMW/2)) {
		a.Confirmed, a.Latest.ExportsMW = false, a.Terms.ExportsMW
	}
}

// pin makes an anchored area's curve vertical at the plan that it has just confirmed.
func (m *market) pin(a *area) {
	vertical, periods := 10*m.settings.Penalty.Stiffest*m.openingWeight(a), m.coupling.Periods
	a.Curve, a.Penalty = a.Latest, penalty{make([]float64, periods), slices.Repeat([]float64{vertical}, periods)}
}
