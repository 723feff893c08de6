package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// A feasibilityCheck brings the relaxations together under growing weights, until they agree exactly
// or their prices run away. Pricing stops on money, so a lack of a few MW in a large system can pass
// unseen. That is worth finding out once the first attempt has come to nothing, and not before.
type feasibilityCheck struct {
	Rounds, RoundsSinceTry int
	Certificate            *certificate
}

// feasibilityInDoubt waits for a second failure in a real network, whose relaxations take minutes to agree exactly.
func feasibilityInDoubt(b *branch) bool {
	r := b.run
	waits := r.Budget.ManyTies && r.Budget.dear() && b.Attempt.Number == 0
	return r.Best == nil && !r.FeasibilityChecked && !r.Budget.hurried() && !waits && b.Market.every(called) &&
		r.Settings.Price.FeasibilityRounds > 0
}

func startFeasibilityCheck(b *branch) stage {
	b.run.FeasibilityChecked = true
	b.returnToEquilibrium()
	return &feasibilityCheck{}
}

func (*feasibilityCheck) name() stageName { return feasibilityStage }

func (f *feasibilityCheck) step(b *branch) event {
	if f.Certificate.proves(b) {
		return infeasible
	}
	f.Certificate = nil
	m, s := b.Market, b.run.Settings
	m.clear()
	switch agreed := m.mismatchMW() <= toleratedMW && !m.anywhere((*area).shortIn); {
	case f.Rounds > 0 && agreed, f.Rounds >= s.Price.FeasibilityRounds:
		return finished
	case f.RoundsSinceTry >= s.Confirm.RoundsPerTry && m.mayBeInfeasible():
		f.Certificate, f.RoundsSinceTry = askForCertificate(b), 0
	default:
		f.Rounds, f.RoundsSinceTry = f.Rounds+1, f.RoundsSinceTry+1
		b.ask(priceTask)
	}
	return pending
}

func (f *feasibilityCheck) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	if task.GetCertify() != nil {
		f.Certificate.learn(a, answer)
		return
	}
	b.Market.tighten(a, task.GetPrice().GetTerms(), answer)
	// The weights double wherever the area is still off its targets (Tosserams et al. 2006).
	b.Market.rescale(a, func(t int) float64 {
		if slices.ContainsFunc(a.OffMW, func(row []float64) bool { return math.Abs(row[t]) > toleratedMW/2 }) {
			return 2
		}
		return 1
	})
}
