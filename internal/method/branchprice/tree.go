// Package branchprice has the tree and the master programme of branch and price (Barnhart et al. 1998), in which
// every area is a black box. It calls nobody: the stage in prove.go does that.
//
// An area's columns are the plans that it has shown, each as its exports and its cost above a constant that stays
// in the area. The master programme mixes them into the cheapest flows, and its duals are the multipliers at which the areas
// are asked for more. A mixture may lie where the area has no plan, or only a dear one. The node is then split there.
//
// A table of one area has its exports and market flows as in the rest of the method, and a last row for its draw,
// which is its net export plus its share of the losses. Fields are exported so that a checkpoint can encode them.
package branchprice

import (
	"math"
	"slices"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

const (
	// Exports that are nearer than this are the same.
	sameMW = 1e-5
	// openMW stands for the end of a range that no split has made. It is beyond any flow.
	openMW = 1e7
)

// A Tree has the nodes that are still open, and the columns that all of them share.
type Tree struct {
	Areas []Area
	Nodes []*Node
	// Root stays after it has been split, since what is proven of it holds for every node.
	Root Node
	// Made counts the nodes that there have been.
	Made int
	// ClosedBound is the lowest bound of any closed node, and ClosedEstimate the lowest estimate.
	ClosedBound, ClosedEstimate float64
	// Price is a typical one, and FirstRadius that of a new node.
	Price, FirstRadius float64
}

// An Area is what the tree knows of one.
type Area struct {
	// ByDraw says that only its draw matters to it. Otherwise SplitsDraw says that it can keep a range for that too.
	ByDraw, SplitsDraw bool
	Columns            []Column
	Holes              []Hole
}

// A Hole is a range of one entry in an area's table, which a plan has been seen to avoid. It only suggests where to split.
type Hole struct {
	Row, Period   int
	LowMW, HighMW float64
}

// A Column is one of an area's plans. Its cost is never less than the true one.
type Column struct {
	MW   table.Table
	Cost float64
}

// A Node is a part of all the schedules.
type Node struct {
	ID int
	// Splits narrow the areas' ranges, and Directions the flows on ties with losses.
	Splits     []Split
	Directions []Direction
	// Bound is proven. Estimate takes each area's answers to be its best, as those of a heuristic engine may not be.
	Bound, Estimate float64
	// Premium is the price of a MW outside a range. Any gives a true bound, and it rises for as long as it is paid.
	Premium float64
	// Firm says that its flows are to be tried at that premium, since a lower one has shown nothing.
	Firm bool
	// Center has the multipliers that gave the estimate. The next are sought within Radius of them, since the mixture's own swing widely.
	Center []table.Table
	Radius float64
}

// A Split keeps one entry of an area's table above some value, or below it.
type Split struct {
	Area, Row, Period int
	MW                float64
	Above             bool
}

// A Direction gives the sign of one flow.
type Direction struct {
	Tie, Period int
	Sign        float64
}

// New makes a tree whose root has a bound already.
func New(areas []Area, root Node, price, firstRadius float64) *Tree {
	t := &Tree{Areas: areas, ClosedBound: math.Inf(1), ClosedEstimate: math.Inf(1), Price: price, FirstRadius: firstRadius}
	t.open(root)
	t.Root, t.Root.ID = *t.Nodes[0], -1
	return t
}

func (t *Tree) open(n Node) *Node {
	t.Made++
	n.ID, n.Radius, n.Firm = t.Made, t.FirstRadius, false
	t.Nodes = append(t.Nodes, &n)
	return &n
}

// Confine gives an empty tree a node with only the periods from one until another open. In the others every area stays within some MW
// of what these flows give it. Its bounds then hold only for those schedules.
func (t *Tree) Confine(c *coupling.Coupling, flowsMW table.Table, roomMW float64, from, until int) {
	root := t.Root
	root.Bound, root.Estimate, t.ClosedBound, t.ClosedEstimate = math.Inf(-1), math.Inf(-1), math.Inf(1), math.Inf(1)
	for area := range t.Areas {
		a, keptMW := &t.Areas[area], WithDraw(c, area, c.Exports(area, flowsMW))
		first, end := a.rows(keptMW)
		for row := first; row < end; row++ {
			for period, mw := range keptMW[row] {
				if period < from || until <= period {
					root.Splits = append(root.Splits, Split{area, row, period, mw - roomMW, true}, Split{area, row, period, mw + roomMW, false})
				}
			}
		}
		lowMW, highMW := root.Ranges(c, area)
		a.Columns = slices.DeleteFunc(a.Columns, func(k Column) bool { return k.OutsideMW(lowMW, highMW) > missedMW })
	}
	t.open(root)
}

func (t *Tree) remove(n *Node) {
	t.Nodes = slices.DeleteFunc(t.Nodes, func(other *Node) bool { return other == n })
}

// Raise takes in what some multipliers have shown of a node.
func (t *Tree) Raise(n *Node, bound, estimate float64, multipliers []table.Table) {
	raised := []*Node{n}
	if len(n.Splits)+len(n.Directions) == 0 {
		raised = append(slices.Clone(t.Nodes), &t.Root)
	}
	for _, n := range raised {
		if n.Bound = max(n.Bound, bound); estimate > n.Estimate {
			n.Estimate, n.Center = estimate, multipliers
		}
	}
	t.Root.Premium = max(t.Root.Premium, n.Premium)
}

// Node returns nil if that one is neither open nor the root.
func (t *Tree) Node(id int) *Node {
	if id == t.Root.ID {
		return &t.Root
	}
	if i := slices.IndexFunc(t.Nodes, func(n *Node) bool { return n.ID == id }); i >= 0 {
		return t.Nodes[i]
	}
	return nil
}

// Close keeps the node's bounds, so the tree's stay true whatever the reason was.
func (t *Tree) Close(n *Node) {
	t.ClosedBound, t.ClosedEstimate = min(t.ClosedBound, n.Bound), min(t.ClosedEstimate, n.Estimate)
	t.remove(n)
}

// Lowest returns the bound and the estimate of the cheapest schedule's cost.
func (t *Tree) Lowest() (bound, estimate float64) {
	bound, estimate = t.ClosedBound, t.ClosedEstimate
	for _, n := range t.Nodes {
		bound, estimate = min(bound, n.Bound), min(estimate, n.Estimate)
	}
	return bound, estimate
}

// Split replaces a node by its two sides of a value.
func (t *Tree) Split(n *Node, at Split) (children []*Node) {
	t.remove(n)
	for _, at.Above = range []bool{false, true} {
		child := *n
		child.Splits = append(slices.Clip(n.Splits), at)
		children = append(children, t.open(child))
	}
	return children
}

// Direct replaces a node by one for each direction of a flow.
func (t *Tree) Direct(n *Node, of Direction) (children []*Node) {
	t.remove(n)
	for _, of.Sign = range []float64{-1, 1} {
		child := *n
		child.Directions = append(slices.Clip(n.Directions), of)
		children = append(children, t.open(child))
	}
	return children
}

// Ranges returns an area's in a node.
func (n *Node) Ranges(c *coupling.Coupling, area int) (lowMW, highMW table.Table) {
	everywhere := func(mw float64) table.Table {
		return table.Of(len(c.Ends[area])+1, c.Periods, func(int, int) float64 { return mw })
	}
	lowMW, highMW = everywhere(-openMW), everywhere(openMW)
	for _, s := range n.Splits {
		if s.Area == area && s.Above {
			lowMW[s.Row][s.Period] = max(lowMW[s.Row][s.Period], s.MW)
		} else if s.Area == area {
			highMW[s.Row][s.Period] = min(highMW[s.Row][s.Period], s.MW)
		}
	}
	return lowMW, highMW
}

// OutsideMW sums how far a column is from the ranges.
func (k Column) OutsideMW(lowMW, highMW table.Table) (sum float64) {
	for i, row := range k.MW {
		for t, mw := range row {
			if beyond := max(lowMW[i][t]-mw, mw-highMW[i][t]); beyond > sameMW {
				sum += beyond
			}
		}
	}
	return sum
}

// WithDraw completes a table of an area's exports.
func WithDraw(c *coupling.Coupling, area int, exportsMW table.Table) table.Table {
	drawMW := make([]float64, c.Periods)
	for i, end := range c.Ends[area] {
		for t, mw := range exportsMW[i] {
			if tie := c.Ties[end.Tie]; !tie.Market {
				drawMW[t] += mw + tie.LossFactor/2*math.Abs(mw)
			}
		}
	}
	return append(slices.Clip(exportsMW), drawMW)
}

// rows is the part of an area's table that can be priced or split.
func (a *Area) rows(own table.Table) (first, end int) {
	switch draw := len(own) - 1; {
	case a.ByDraw:
		return draw, draw + 1
	case a.SplitsDraw:
		return 0, draw + 1
	default:
		return 0, draw
	}
}

// Add gives an area another column, or a lower cost for one that it has.
func (a *Area) Add(column Column) {
	first, end := a.rows(column.MW)
	same := func(other Column) bool {
		for i := first; i < end; i++ {
			if !slices.EqualFunc(other.MW[i], column.MW[i], func(x, y float64) bool { return math.Abs(x-y) < sameMW/100 }) {
				return false
			}
		}
		return true
	}
	if i := slices.IndexFunc(a.Columns, same); i < 0 {
		a.Columns = append(a.Columns, column)
	} else if column.Cost < a.Columns[i].Cost {
		a.Columns[i] = column
	}
}

// HasColumns reports whether every area has one.
func (t *Tree) HasColumns() bool {
	return !slices.ContainsFunc(t.Areas, func(a Area) bool { return len(a.Columns) == 0 })
}

// Least is the lowest value that an area's columns have in a node at some multipliers. It is infinite if there are none.
func (t *Tree) Least(c *coupling.Coupling, n *Node, area int, multipliers table.Table) float64 {
	least := math.Inf(1)
	lowMW, highMW := n.Ranges(c, area)
	for _, k := range t.Areas[area].Columns {
		least = min(least, k.Cost+multipliers.Dot(k.MW)+n.Premium*k.OutsideMW(lowMW, highMW))
	}
	return least
}
