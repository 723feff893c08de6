package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/branchprice"
	"tieline/internal/method/table"
)

// An inquiry asks every area for its best plan within a node's ranges, at one set of multipliers. That gives columns, and a bound.
type inquiry struct {
	Multipliers []table.Table
	// Confined says that they were kept within the node's radius, so that the areas may have more to gain at the mixture's own.
	Confined bool
	// Asked is by area. Bound and Estimate sum the least values of those that have answered.
	Asked           []bool
	Bound, Estimate float64
	// Gain sums by how much their plans beat the columns that they had. Failed says that one gave none.
	Gain   float64
	Failed bool
	// Node is a copy, since the tree's may be gone when the answers come.
	Node branchprice.Node
}

func newInquiry(b *branch, n *branchprice.Node, multipliers []table.Table) *inquiry {
	q := &inquiry{Multipliers: multipliers, Asked: make([]bool, len(b.Market.Areas)), Node: *n}
	if !b.run.Equilibrium.Proof.Tree.HasColumns() {
		q.Gain = math.Inf(1)
	}
	return q
}

// step asks the quick areas first. The slow ones are spared while those still change the mixture.
func (q *inquiry) step(b *branch, s *proving, n *branchprice.Node) {
	r, p := b.run, b.run.Equilibrium.Proof
	gains := q.Gain > r.proofTolerance()/8
	switch {
	case n == nil || q.Failed && s.Helps:
	case q.Failed:
		p.giveUp(n)
	case !slices.Contains(q.Asked, false):
		if earned, err := p.Tree.MostEarned(r.Coupling, n, q.Multipliers); err == nil {
			p.Tree.Raise(n, q.Bound-earned, q.Estimate-earned, q.Multipliers)
		}
		if gains {
			s.Vain = 0
		} else if q.Confined {
			n.Radius *= r.Settings.Proof.RadiusGrowth
		} else {
			s.Vain++
		}
		r.Equilibrium.Converged = r.Equilibrium.Converged || p.pricesHaveConverged(r)
	case !slices.Contains(q.Asked, true) && b.Market.some(func(a *area) bool { return !r.dearToAsk(a) }):
		q.ask(b, func(a *area) bool { return !r.dearToAsk(a) })
		return
	case !gains || !p.Tree.HasColumns():
		q.ask(b, func(a *area) bool { return !q.Asked[a.Index] })
		return
	}
	s.Inquiry = nil
}

func (q *inquiry) ask(b *branch, chosen func(*area) bool) {
	c, tree := b.run.Coupling, b.run.Equilibrium.Proof.Tree
	b.askForAlternatives(chosen, func(a *area) *pb.Task {
		q.Asked[a.Index] = true
		lowMW, highMW := q.Node.Ranges(c, a.Index)
		return b.alternativeTask(a, q.Multipliers[a.Index], lowMW, highMW, q.Node.Premium, tree.Least(c, &q.Node, a.Index, q.Multipliers[a.Index]))
	})
}

// learn takes an engine's or a twin's plan to be its best, unless it has shown a better one before. Any other area's bound is exact,
// while its plan stops short of the best so as to hide its units' sizes.
func (q *inquiry) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer, column branchprice.Column) {
	if column.MW == nil {
		q.Failed = true
		return
	}
	expected := task.GetExpectedResidual()
	value := column.Cost + q.Multipliers[a.Index].Dot(column.MW) + q.Node.Premium*column.OutsideMW(q.Node.Ranges(b.run.Coupling, a.Index))
	bound, estimate := math.Inf(-1), value-lastDigit(1.001*answer.GetResidualChange()) // -1,050 comes as -1,000.
	if answer.LeastChange != nil {
		if bound = expected + answer.GetLeastChange(); !a.IntegerOnly && !b.run.twinned(a) {
			estimate = bound
		}
	} else if b.run.isHeld(a.Index) {
		bound = value
	}
	q.Bound, q.Estimate = q.Bound+bound, q.Estimate+max(bound, min(estimate, expected))
	q.Gain += max(expected-value, 0)
}
