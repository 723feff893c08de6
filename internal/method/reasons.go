package method

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// describe names the areas that are short, and the ties that the proof rests on or that cannot save
// those areas. The coordinator withholds it from the areas' operators.
func (c *certificate) describe(r *Run, m *market) string {
	if len(c.Short) > 0 { // That is the whole proof, and other periods' prices may merely have been high.
		m, c = m.copy(), &certificate{Direction: table.Zeros(len(c.Direction), m.coupling.Periods), Short: c.Short}
		for _, a := range m.Areas {
			a.Shortfall = c.Short[a.Index]
		}
	}
	blamed := m.sumByTie(func(a *area, i, t int) float64 {
		if a.shortIn(t) {
			return 1
		}
		return math.Abs(c.Direction[a.Ends[i].Tie][t])
	})
	for _, a := range m.Areas { // A market flow stands for its tie.
		for i, end := range m.coupling.Meshes[a.Index].Ends {
			floats.Add(blamed[a.Ends[end].Tie], blamed[a.Ends[a.Ties+i].Tie])
		}
	}
	var ties []string
	for k, tie := range r.Coupling.RealTies() {
		if slices.Max(blamed[k]) > 0 {
			ties = append(ties, tie.Name)
		}
	}
	short := r.namesOf(func(i int) bool { return m.Areas[i].short() })
	var findings []string
	add := func(names []string, one, several, many string, chosen func(t int) bool) {
		if len(names) > 0 {
			findings = append(findings, describeNames(names, one, several, many)+" in "+describePeriods(r.FromPeriod, r.Coupling.Periods, chosen))
		}
	}
	add(short, "%s is short", "%s are short", "%d areas are short", func(t int) bool {
		return m.shortIn(t)
	})
	if len(short) > 0 { // An area says that it cannot balance, and not which way.
		findings[0] += ", or in surplus"
	}
	add(ties, "tie %s", "ties %s", "supply and demand cannot be balanced across %d ties", func(t int) bool {
		return slices.ContainsFunc(blamed, func(row []float64) bool { return row[t] > 0 })
	})
	if limits := r.describeLimits(r.Coupling.LimitPrices(c.Direction)); limits != "" {
		findings = append(findings, limits)
	}
	if held := r.namesOf(func(i int) bool { return m.coupling.Meshes[i].Frozen }); len(held) > 0 {
		findings = append(findings, "the loop law binds the others to the frozen flows of "+strings.Join(held, ", "))
	}
	return c.claim(r) + ": " + strings.Join(findings, "; ")
}

// describeLimits names the limits and periods for which a table is positive, the highest first.
func (r *Run) describeLimits(atFault table.Table) string {
	var names []string
	highest := map[string]float64{}
	for l, row := range atFault {
		if name := r.Coupling.Limits[l].Name; slices.Max(row) > 0 {
			names, highest[name] = append(names, name), slices.Max(row)
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(highest[b], highest[a]) })
	if len(names) > mostListed {
		names = append(names[:mostListed-1], fmt.Sprint(len(names)-mostListed+1, " more"))
	}
	return describeNames(names, "limit %s", "limits %s", "") + " in " + describePeriods(r.FromPeriod, r.Coupling.Periods, func(t int) bool {
		return slices.ContainsFunc(atFault, func(row []float64) bool { return row[t] > 0 })
	})
}

// claim is as much as the certificate shows. One that rests on a price still ends the run: pricing would only go on
// until the multipliers made a healthy solver fail.
func (c *certificate) claim(r *Run) string {
	priced := r.namesOf(func(i int) bool { return c.Priced[i] })
	if len(priced) == 0 {
		return "no agreement exists, even with fractional commitments"
	}
	solvers := describeNames(priced, "the solver of %s", "the solvers of %s", "the solvers of %d areas")
	return "no agreement exists at the prices that were tried, but a dearer one is not ruled out, since " + solvers + " cannot ignore costs"
}

// mostListed is how many names, or ranges of periods, a reason lists. It counts any more.
const mostListed = 3

// describeNames fills in the format for one name, for a list of several, or for a count of many.
func describeNames(names []string, one, several, many string) string {
	switch last := len(names) - 1; {
	case last == 0:
		return fmt.Sprintf(one, names[0])
	case last < mostListed:
		return fmt.Sprintf(several, strings.Join(names[:last], ", ")+" and "+names[last])
	default:
		return fmt.Sprintf(many, len(names))
	}
}

// describePeriods writes the chosen ones of so many open periods as ranges, numbered as in the study.
func describePeriods(fromPeriod, periods int, chosen func(t int) bool) string {
	var ranges []string
	count, first := 0, 0
	for t := range periods {
		if !chosen(t) {
			first = t + 1
		} else if count++; first == t {
			ranges = append(ranges, fmt.Sprint(fromPeriod+t))
		} else {
			ranges[len(ranges)-1] = fmt.Sprintf("%d-%d", fromPeriod+first, fromPeriod+t)
		}
	}
	switch {
	case len(ranges) > mostListed:
		return fmt.Sprintf("%d periods, beginning with %s", count, strings.Join(ranges[:mostListed], ", "))
	case count == 0:
		return ""
	case count == 1:
		return "period " + ranges[0]
	default:
		return "periods " + strings.Join(ranges, ", ")
	}
}

func (r *Run) namesOf(chosen func(area int) bool) []string {
	return slices.DeleteFunc(slices.Clone(r.Names), func(name string) bool { return !chosen(slices.Index(r.Names, name)) })
}

// One area's prices become the terms of the others. If they are huge, a sound solver fails on them, or its residual
// passes largestNumber. The refusal must then name the area that drove the prices up.
const (
	// absurdPrice, times a large area's MW and periods, comes near to largestNumber.
	absurdPrice = 1e10
	// clearlyMore is the factor by which an area must have raised the prices more than the one that failed.
	clearlyMore = 1e3
)

// noteRise adds to an area's account the logarithm of how far its answer outbids its task.
func (r *Run) noteRise(a *area, task *pb.Task, answer *pb.Answer) {
	answered := max(table.Table{answer.GetMultipliers()}.Largest(), math.Abs(answer.GetTypicalPrice()))
	if asked := highestPrice(task); answered > asked {
		r.Rises[a.Index] += math.Log(answered / asked)
	}
}

// inheritRises carries the accounts on with the prices, or an area could raise those a little in each run. It keeps
// only as much as explains prices that are near to absurd, since honest accounts would otherwise grow without end.
func (r *Run) inheritRises(warm *warmStart, price float64) {
	most := slices.MaxFunc(warm.Areas, func(a, b warmArea) int { return cmp.Compare(a.Rise, b.Rise) }).Rise
	for _, was := range warm.Areas {
		if i := slices.Index(r.Names, was.Name); i >= 0 {
			r.Rises[i] = max(0, was.Rise-max(0, most-math.Log(price*clearlyMore/absurdPrice)))
		}
	}
}

// blame returns the failure of an area that could not answer a task, unless another has made the task absurd.
func (r *Run) blame(a *area, task *pb.Task, own *Failure) *Failure {
	price := highestPrice(task)
	if price < absurdPrice || slices.Max(r.Rises) < r.Rises[a.Index]+math.Log(clearlyMore) {
		return own
	}
	name := r.Names[slices.Index(r.Rises, slices.Max(r.Rises))]
	reason := fmt.Sprintf("the answers of %s have driven the prices so high that other areas cannot answer", name)
	return &Failure{pb.Run_REFUSAL_AREA_FAILED, reason, []string{name}}
}

// highestPrice is that of a task's multipliers and its typical price, and at least 1.
func highestPrice(task *pb.Task) float64 {
	return table.Table{
		{1, task.GetTypicalPrice()},
		task.GetPrice().GetTerms().GetMultipliers(), task.GetFix().GetTerms().GetMultipliers(), task.GetSettle().GetTerms().GetMultipliers(),
		task.GetPlan().GetTerms().GetMultipliers(), task.GetKeep().GetTerms().GetMultipliers(), task.GetKeep().GetMultipliers(),
		task.GetBound().GetMultipliers(), task.GetConfirm().GetMultipliers(), task.GetOffer().GetMultipliers(),
	}.Largest()
}
