package admm

import "slices"

// A tie is the public data of one tie-line, over the periods that the run may change.
type tie struct {
	Name          string
	LowMW, HighMW []float64
	PastMW        []float64
	Sides         []side
}

// A side finds one of a tie's two ends: the area, and the end among its own.
type side struct{ Area, End int }

// An end is one area's end of a tie. Sign turns the tie's flow into the area's export.
type end struct {
	Tie  int
	Sign float64
}

func readTies(problem Problem) []tie {
	from := problem.FromPeriod
	ties := make([]tie, len(problem.Grid.GetTies()))
	for k, public := range problem.Grid.GetTies() {
		ties[k] = tie{
			Name:   public.GetName(),
			HighMW: slices.Clone(public.GetLimitMw()[from:]),
			PastMW: make([]float64, from),
		}
		for _, limit := range public.GetReverseLimitMw()[from:] {
			ties[k].LowMW = append(ties[k].LowMW, -limit)
		}
		for _, past := range problem.Base {
			if past.GetTie() == public.GetName() {
				copy(ties[k].PastMW, past.GetMw())
			}
		}
	}
	return ties
}

func readEnds(problem Problem, area string) []end {
	var ends []end
	for k, public := range problem.Grid.GetTies() {
		switch area {
		case public.GetFromArea():
			ends = append(ends, end{Tie: k, Sign: 1})
		case public.GetToArea():
			ends = append(ends, end{Tie: k, Sign: -1})
		}
	}
	return ends
}

// capacityMW is the most that a tie ever carries, either way.
func (k tie) capacityMW() float64 { return max(slices.Max(k.HighMW), -slices.Min(k.LowMW)) }

// leastFlows are the flows nearest to none that the ties' limits allow.
func (r *Run) leastFlows() table {
	return tabulate(len(r.Ties), r.Periods, func(k, t int) float64 {
		return clamp(0, r.Ties[k].LowMW[t], r.Ties[k].HighMW[t])
	})
}

// exportsOf turns the flows of all ties into one area's exports.
func (r *Run) exportsOf(a *area, flowsMW table) table {
	return tabulate(len(a.Ends), r.Periods, func(i, t int) float64 {
		return a.Ends[i].Sign * flowsMW[a.Ends[i].Tie][t]
	})
}

// rowsOf picks one area's rows from a table of multipliers, which are the same at both ends.
func (r *Run) rowsOf(a *area, multipliers table) table {
	return tabulate(len(a.Ends), r.Periods, func(i, t int) float64 {
		return multipliers[a.Ends[i].Tie][t]
	})
}

// sumByTie adds up a term over the two ends of each tie.
func (r *Run) sumByTie(term func(a *area, i, t int) float64) table {
	sum := newTable(len(r.Ties), r.Periods)
	for _, a := range r.Areas {
		for i, e := range a.Ends {
			for t := range r.Periods {
				sum[e.Tie][t] += term(a, i, t)
			}
		}
	}
	return sum
}

// meanMultipliers gives each tie the mean of its two ends' multipliers.
func (r *Run) meanMultipliers() table {
	return r.sumByTie(func(a *area, i, t int) float64 { return a.Terms.Multipliers[i][t] / 2 })
}
