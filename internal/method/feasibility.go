package method

import (
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// A feasibilityCheck brings the relaxations together under growing weights, until they agree exactly
// or their prices run away. Pricing stops on money, so a lack of a few MW in a large system can pass
// unseen. That is worth finding out once the first attempt has come to nothing, and not before.
type feasibilityCheck struct {
	Rounds, RoundsSinceTry int
	OffMW                  table.Table // by area and period, in its last answer
	Certificate            *certificate
}

func feasibilityInDoubt(b *branch) bool {
	r := b.run
	return r.Best == nil && !r.FeasibilityChecked && !r.Budget.hurried() && !r.Budget.anySlow() &&
		r.Settings.Certify.MostRounds > 0
}

func startFeasibilityCheck(b *branch) stage {
	b.run.FeasibilityChecked = true
	b.returnToEquilibrium()
	return &feasibilityCheck{OffMW: make(table.Table, len(b.Market.Areas))}
}

func (*feasibilityCheck) name() stageName { return feasibilityStage }

func (f *feasibilityCheck) step(b *branch) event {
	if !b.idle() {
		return pending
	}
	if f.Certificate.proves(b) {
		return infeasible
	}
	f.Certificate = nil
	m, s := b.Market, b.run.Settings.Certify
	m.clear()
	switch agreed := m.mismatchMW() <= toleratedMW && !m.anywhere((*area).shortIn); {
	case f.Rounds > 0 && agreed, f.Rounds >= s.MostRounds:
		return finished
	case f.RoundsSinceTry >= s.RoundsPerTry && m.mayBeInfeasible():
		f.Certificate, f.RoundsSinceTry = askForCertificate(b), 0
	default:
		f.Rounds, f.RoundsSinceTry = f.Rounds+1, f.RoundsSinceTry+1
		b.ask(priceTask)
	}
	return pending
}

func (f *feasibilityCheck) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	if task.GetCertify() != nil {
		f.Certificate.ExcessMW += answer.GetExcessMw()
		return
	}
	m := b.Market
	asked := m.asked(a, task.GetPrice().GetTerms())
	m.record(a, answer)
	a.Curve, f.OffMW[a.Index] = asked.toward(a.Latest, admmStep), m.tighten(a, asked, f.OffMW[a.Index])
}
