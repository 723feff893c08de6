package method

import (
	"math"
	"math/rand/v2"

	pb "tieline/internal/gen/tieline/v1"
)

// A network is what the coordinator meets of one, in a fleet with two ties: a line that it cannot see holds back
// the first tie, and the market flows can be steered only so far, at a rising cost.
type network struct {
	lineMW, steerableMW float64
	// slope is that of the marginal cost of a market flow.
	slope float64
}

func newNetwork(random *rand.Rand, lineMW float64) *network {
	return &network{lineMW: lineMW * (0.5 + random.Float64()), steerableMW: lineMW * random.Float64() / 2, slope: 30 * random.ExpFloat64() / lineMW}
}

// extend adds the market flows to a dispatch, and the rent of any limit that binds to its multipliers.
func (n *network) extend(d *dispatch, terms periodTerms, netOffMW float64) {
	offered := func(i int, mw float64) float64 {
		offMW := mw - terms.targetsMW[i]
		return terms.multipliers[i] + terms.weights[i]*offMW + terms.premiums[i]*offMW/max(math.Abs(offMW), 1e-9)
	}
	if math.Abs(d.exportsMW[0]) >= n.lineMW {
		d.multipliers[0] = offered(0, d.exportsMW[0]) + terms.netWeight*netOffMW
	}
	for i := len(d.exportsMW); i < len(terms.targetsMW); i++ {
		mw := terms.bestMW(i, 0, n.slope, n.steerableMW)
		d.exportsMW, d.multipliers = append(d.exportsMW, mw), append(d.multipliers, offered(i, mw))
		d.cost += n.slope * mw * mw / 2
		d.objective += terms.charge(i, mw)
	}
}

// answer fills in the answer to a survey or to a check.
func (n *network) answer(task *pb.Task, answer *pb.Answer) {
	if task.GetSurvey() != nil {
		answer.Thevenin = []float64{0, 0, 0, 0.1}
	}
	for t, marginMW := range task.GetCheck().GetMarginsMw() {
		answer.Shortfall = append(answer.Shortfall, math.Abs(task.GetCheck().GetExportsMw()[t]) > n.lineMW+overloadMW-marginMW)
	}
}
