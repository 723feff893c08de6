package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/branchprice"
	"tieline/internal/method/table"
)

// A candidate is a mixture whose flows are being tried. First the quick solvers and the twins say what they really cost. If they may
// still be the cheapest so far, every area then confirms them. Otherwise the node is split where the mixture misled the most.
type candidate struct {
	// Mixture has only flows if they are not a node's.
	Mixture *branchprice.Mixture
	// The areas pay Premium for a MW off those flows, besides the Multipliers, which are those of their bounds if there are none.
	Premium     float64
	Multipliers []table.Table
	// By area: its plan for those flows, if it has given one, and the state that has it.
	Plans  []branchprice.Column
	States []uint64
	// Tried, Confirming and Followed say which rounds have been opened.
	Tried, Confirming, Followed bool
}

func newCandidate(b *branch, mixture *branchprice.Mixture, premium float64) *candidate {
	b.Market.setFlows(mixture.FlowsMW)
	for _, a := range b.Market.Areas {
		a.Confirmed, a.Shortfall = false, nil
	}
	return &candidate{Mixture: mixture, Premium: premium, Plans: make([]branchprice.Column, len(b.Market.Areas)), States: slices.Clone(b.run.Equilibrium.Proof.States)}
}

// candidateOf tries a node's mixture under a soft premium at first. An area then misses the flows where it has a hole, and shows where that is.
// A miss gives no agreement, though. So where calls are quick, the premium is firm until there is one. In a window it always is, since
// an area would otherwise leave the kept flows wherever they are dear, and its plan would show nothing of the window.
func candidateOf(b *branch, n *branchprice.Node, mixture *branchprice.Mixture) *candidate {
	k := newCandidate(b, mixture, n.Premium)
	if n.Firm = n.Firm || b.run.Equilibrium.Proof.Sweep != nil || b.run.Best == nil && !hasDearCalls(b); !n.Firm {
		k.Premium, k.Multipliers = min(n.Premium, b.run.Settings.Proof.SoftPremium*b.Market.TypicalPrice), mixture.Multipliers()
	}
	return k
}

// multipliers has those on the area's exports, with that on its draw in each tie's.
func (k *candidate) multipliers(a *area) table.Table {
	if k.Multipliers == nil {
		return a.BoundMultipliers
	}
	own := k.Multipliers[a.Index]
	return a.BoundMultipliers.Map(func(i, t int) float64 {
		if i < a.Ties {
			return own[i][t] + own[len(a.Ends)][t]
		}
		return own[i][t]
	})
}

// triesFirst is false if an area's confirming would only repeat the call.
func (r *Run) triesFirst(a *area) bool { return !a.IntegerOnly && !r.dearToAsk(a) }

func (k *candidate) step(b *branch, s *proving, n *branchprice.Node) {
	r, m, p := b.run, b.Market, b.run.Equilibrium.Proof
	switch {
	case !k.Tried:
		k.Tried = true
		b.askForAlternatives(r.triesFirst, func(a *area) *pb.Task { return k.tryingTask(b, a) })
		return
	case !k.Confirming && k.promises(b):
		k.Confirming = true
		b.askForAlternatives(func(*area) bool { return true }, func(a *area) *pb.Task { return k.confirmingTask(b, a) })
		return
	case k.Confirming && m.every(confirmed) && m.mismatchMW() <= toleratedMW && r.consider(b, m):
		if m.mismatchMW() <= 2*firmMW { // Otherwise it owes some of its cost to the tolerance.
			p.Cheapest = min(p.Cheapest, k.cost(b))
		}
		r.Search.Gained = r.Search.Gained || b.Attempt.Gained
	case len(b.Calls) > 0 || b.Stage == nil: // The areas are checking their lines, or the run has started over.
		return
	}
	r.Search.Ended++
	b.Attempt.Holding = false
	if n != nil && !s.Helps && !k.Followed && k.Mixture.Areas != nil && p.Cheapest-k.Mixture.Cost > r.proofTolerance()/2 {
		s.descend(b, k.split(b, n))
	}
	if !k.Confirming || !k.follow(b) {
		s.Candidate = nil
	}
}

// expected is the area's cost in the mixture, as a residual at some multipliers.
func (k *candidate) expected(a *area, multipliers table.Table, targetsMW table.Table) float64 {
	if k.Plans[a.Index].MW != nil {
		return k.Plans[a.Index].Cost + multipliers.Dot(targetsMW)
	}
	if k.Mixture.Areas == nil {
		return 0
	}
	return k.Mixture.Areas[a.Index].Cost + multipliers.Dot(targetsMW)
}

func (k *candidate) tryingTask(b *branch, a *area) *pb.Task {
	c := b.run.Coupling
	lowMW, highMW := (&branchprice.Node{}).Ranges(c, a.Index)
	copy(lowMW, a.Terms.ExportsMW)
	copy(highMW, a.Terms.ExportsMW)
	multipliers := append(slices.Clip(k.multipliers(a)), make([]float64, c.Periods))
	return b.alternativeTask(a, multipliers, lowMW, highMW, k.Premium, k.expected(a, k.multipliers(a), a.Terms.ExportsMW))
}

func (k *candidate) confirmingTask(b *branch, a *area) *pb.Task {
	expected := k.expected(a, a.BoundMultipliers, a.Terms.ExportsMW)
	return &pb.Task{FromState: k.States[a.Index], ExpectedResidual: &expected, Kind: &pb.Task_Confirm{Confirm: &pb.ConfirmTask{
		TargetsMw: a.Terms.ExportsMW.Flatten(), Multipliers: k.multipliers(a).Flatten(),
		Premiums: everywhere(len(a.Ends), b.run.Coupling.Periods, k.Premium).Flatten(), Afresh: k.Plans[a.Index].MW == nil,
	}}}
}

func (k *candidate) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer, column branchprice.Column) {
	k.Plans[a.Index], k.States[a.Index] = column, answer.GetState()
	if task.GetConfirm() != nil && column.MW != nil {
		b.Market.recordPlan(a, task, answer)
		a.Residual, a.Refinement = column.Cost+a.BoundMultipliers.Dot(column.MW), 0
	}
}

// missedMW is infinite if the area has been asked in vain.
func (k *candidate) missedMW(r *Run, a *area) float64 {
	if plan := k.Plans[a.Index]; plan.MW != nil {
		return a.Terms.ExportsMW.Minus(plan.MW).Largest()
	} else if k.Confirming || r.triesFirst(a) {
		return math.Inf(1)
	}
	return 0
}

// cost takes an area that has not been asked to cost what it does in the mixture.
func (k *candidate) cost(b *branch) float64 {
	return b.Market.sum(func(a *area) float64 { return k.expected(a, nil, nil) })
}

func (k *candidate) promises(b *branch) bool {
	r, p := b.run, b.run.Equilibrium.Proof
	met := b.Market.every(func(a *area) bool { return k.missedMW(r, a) <= firmMW })
	return met && (k.Mixture.Areas == nil || k.cost(b) < p.Cheapest-r.proofTolerance()/4)
}

// follow moves the flows to the plans of the slow areas that have missed them, and has the others confirm again. That may
// give an agreement without another slow call. It reports whether it has opened a round.
func (k *candidate) follow(b *branch) bool {
	r, m, flowsMW := b.run, b.Market, table.Each(b.Market.FlowsMW, slices.Clone)
	slow := m.chosen(r.dearToAsk)
	if k.Followed || len(slow) != 1 || !slow[0].Confirmed || k.missedMW(r, slow[0]) <= firmMW {
		return false
	}
	for i, end := range slow[0].Ends {
		flowsMW[end.Tie] = table.Each(slow[0].Latest.ExportsMW[i], func(mw float64) float64 { return end.Sign * mw })
	}
	k.Followed, k.Multipliers, k.Premium = true, nil, r.Equilibrium.Proof.firstPremium(r)
	m.setFlows(flowsMW)
	b.askForAlternatives(func(a *area) bool { return a != slow[0] }, func(a *area) *pb.Task {
		a.Confirmed, k.Plans[a.Index], k.States[a.Index] = false, branchprice.Column{}, r.Equilibrium.Proof.States[a.Index]
		return k.confirmingTask(b, a)
	})
	return true
}

// split goes by a miss if there is one, and otherwise by the area whose plan is the dearest beside its share of the mixture.
//
// A flow that goes both ways is given a direction only if no hole is wider than the losses that it burns. Each direction
// doubles the tree, and holes would have to be split again in every copy.
func (k *candidate) split(b *branch, n *branchprice.Node) (children []*branchprice.Node) {
	r, p := b.run, b.run.Equilibrium.Proof
	var best branchprice.Split
	highest, missed, inHole := 0.0, false, false
	for i, a := range b.Market.Areas {
		share, missedMW := k.Mixture.Areas[i], k.missedMW(r, a)
		split, found := p.Tree.WidestSplit(i, share)
		loss := k.expected(a, nil, nil) - share.Cost
		if missedMW > firmMW {
			loss, missed, found = n.Premium*missedMW, true, found && (n.Firm || k.Plans[i].MW == nil)
		}
		if missedMW > firmMW && k.Plans[i].MW != nil {
			if atMiss, differs := p.Tree.SplitAtMiss(i, share, k.Plans[i].MW); differs {
				split, found, inHole = atMiss, true, inHole || missedMW > k.Mixture.BurntMW
			}
		}
		if found && loss > highest {
			best, highest = split, loss
		}
	}
	switch {
	case k.Mixture.Burning != nil && !inHole:
		return p.Tree.Direct(n, *k.Mixture.Burning)
	case missed && !n.Firm && highest <= r.proofTolerance():
		n.Firm = true
	case highest > 0:
		return p.Tree.Split(n, best)
	case missed:
		p.raisePremium(n, r.Settings)
	default: // An engine has not found again what it once did, or the flows cannot be delivered.
		p.giveUp(n)
	}
	return nil
}
