package method

import pb "tieline/internal/gen/tieline/v1"

// quoting is the first stage of a cold run. Every area answers on its own terms, and the prices that
// they quote set the money scale, so that none has to be configured.
type quoting struct{}

func knowsNoPrices(b *branch) bool { return b.Market.TypicalPrice == 0 }

func startQuoting(*branch) stage { return &quoting{} }

func (*quoting) name() stageName { return quoteStage }

func (*quoting) step(b *branch) event {
	m := b.Market
	if b.StageRounds == 0 {
		b.ask(func(a *area) *pb.Task {
			if b.run.Budget.wasSlow(a.Index) && !a.IntegerOnly {
				return nil
			}
			targetsMW := m.coupling.Exports(a.Index, m.FlowsMW)
			return &pb.Task{Kind: &pb.Task_Quote{Quote: &pb.QuoteTask{TargetsMw: targetsMW.Flatten()}}}
		})
		return pending
	}
	b.run.rescale(m, m.quotedPrice())
	chooseStandIns(b)
	m.clear()
	return finished
}

func (*quoting) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	b.Market.record(a, answer)
	a.Curve, a.Known = a.Latest, true
}

func (m *market) openPenalties() {
	for _, a := range m.Areas {
		opening := m.openingWeight(a)
		m.setPenalty(a, func(int) (net, split float64) { return opening, m.settings.Penalty.OpeningSplitShare * opening })
	}
}
