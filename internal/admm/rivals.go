package admm

import (
	"math"

	"gonum.org/v1/gonum/mat"
)

// The rules that journal/penalty-rule.md compares. K_rule picks one. They assume that every area
// answers in every round, and keep their memory outside the checkpoint.
const (
	ruleSecant = iota
	ruleFixed
	ruleBalancing
	ruleCascading
	ruleAnderson
	ruleHalpern
)

func rule() int { return int(knob("rule", ruleSecant)) }

func plainRule() bool {
	return rule() == ruleFixed || rule() == ruleBalancing || rule() == ruleCascading
}

// plainPenalty has one weight for each tie and none on net export.
func (r *Run) plainPenalty(a *area) penalty {
	p := penalty{make([]float64, r.Periods), make([]float64, r.Periods)}
	for t := range r.Periods {
		p.Split[t] = knob("rho", 1) * float64(len(a.Ends)) * openingWeight(r.TypicalPrice, a.CapacityMW)
	}
	return p
}

var earlier = map[string]struct{ asked, answer point }{}

func (r *Run) applyPlainRule(a *area, asked point) {
	was, known := earlier[a.Name]
	was, earlier[a.Name] = earlier[a.Name], struct{ asked, answer point }{asked, a.Latest}
	if !known {
		return
	}
	r.rescale(a, func(t int) (float64, float64) {
		offMW := distanceMW(a.Latest.ExportsMW, asked.ExportsMW, t)
		switch rule() {
		case ruleBalancing: // He et al. 2000, with both residuals in MW
			movedMW := distanceMW(asked.ExportsMW, was.asked.ExportsMW, t)
			if offMW > knob("mu", 3)*movedMW+1 {
				return 0, 2
			} else if movedMW > knob("mu", 3)*offMW+1 {
				return 0, 0.5
			}
		case ruleCascading: // Tosserams et al. 2006
			if offMW > 1+0.5*distanceMW(was.answer.ExportsMW, was.asked.ExportsMW, t) {
				return 0, knob("beta", 1.2)
			}
		}
		return 0, 1
	})
}

var inputs, outputs [][]float64
var anchorTerms []float64
var anchorResidual float64
var anchorAge int

// accelerate replaces the terms that clearing has just set with an extrapolation.
func (r *Run) accelerate() {
	if rule() < ruleAnderson {
		return
	}
	terms, scale := r.flatTerms()
	if len(inputs) > 0 {
		outputs = append(outputs, terms)
		if rule() == ruleAnderson {
			r.adopt(anderson(scale))
		} else {
			r.adopt(halpern(scale))
		}
		terms, _ = r.flatTerms()
	}
	inputs = append(inputs, terms)
}

func residualOf(k int, scale []float64) *mat.VecDense {
	g := mat.NewVecDense(len(scale), nil)
	for i := range scale {
		g.SetVec(i, scale[i]*(outputs[k][i]-inputs[k][i]))
	}
	return g
}

// anderson is type II, regularised, and forgets all when the residual rises.
func anderson(scale []float64) []float64 {
	last := len(outputs) - 1
	g := residualOf(last, scale)
	if last == 0 || g.Norm(2) > residualOf(last-1, scale).Norm(2) {
		inputs, outputs = inputs[last:], outputs[last:]
		return outputs[0]
	}
	memory := min(last, int(knob("memory", 5)))
	changes := mat.NewDense(len(scale), memory, nil)
	for j := range memory {
		var change mat.VecDense
		change.SubVec(residualOf(last-j, scale), residualOf(last-j-1, scale))
		changes.SetCol(j, change.RawVector().Data)
	}
	var gram mat.Dense
	var right, shares mat.VecDense
	gram.Mul(changes.T(), changes)
	for j := range memory {
		gram.Set(j, j, gram.At(j, j)+knob("ridge", 1e-2)*mat.Dot(g, g))
	}
	right.MulVec(changes.T(), g)
	if shares.SolveVec(&gram, &right) != nil {
		return outputs[last]
	}
	next := append([]float64(nil), outputs[last]...)
	for i := range next {
		for j := range memory {
			next[i] -= shares.AtVec(j) * (outputs[last-j][i] - outputs[last-j-1][i])
		}
	}
	return next
}

// halpern pulls each iterate back toward an anchor, which moves when the residual has fallen enough.
func halpern(scale []float64) []float64 {
	last := len(outputs) - 1
	residual := residualOf(last, scale).Norm(2)
	if anchorTerms == nil || residual < knob("restart", 0.5)*anchorResidual || 3*anchorAge > last {
		anchorTerms, anchorResidual, anchorAge = inputs[last], residual, 0
	}
	anchorAge++
	next := make([]float64, len(scale))
	for i := range next {
		next[i] = outputs[last][i] + (anchorTerms[i]-outputs[last][i])/float64(anchorAge+1)
	}
	return next
}

func (r *Run) flatTerms() (terms, scale []float64) {
	for _, a := range r.Areas {
		for i := range a.Ends {
			for t := range r.Periods {
				root := math.Sqrt(a.Penalty.weight(i, i, t))
				terms = append(terms, a.Terms.ExportsMW[i][t], a.Terms.Multipliers[i][t])
				scale = append(scale, root, 1/root)
			}
		}
	}
	return terms, scale
}

func (r *Run) adopt(terms []float64) {
	for _, a := range r.Areas {
		entry := func(part int) table {
			return tabulate(len(a.Ends), r.Periods, func(i, t int) float64 { return terms[2*(i*r.Periods+t)+part] })
		}
		a.Curve = point{entry(0), entry(1)}
		terms = terms[2*len(a.Ends)*r.Periods:]
	}
	r.clear()
}
