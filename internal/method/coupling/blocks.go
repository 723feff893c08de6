package coupling

import "tieline/internal/method/table"

// Without loops, an area's bends join only its own few ties. So the Hessian over the ties is as sparse as the grid, and is factored
// as it stands. Woodbury's identity would give each bend a dense row. journal/clearing-with-ridges.md has the measurements.

// meetings has a node for each tie, and an edge for each two that end in one area. Those are listed by area, as a lower triangle.
type meetings struct {
	*laplacian
	endsOf [][]End
	// corner has the place of each area's first edge in that list.
	corner []int
}

func (c *Coupling) findMeetings() *meetings {
	var pairs [][2]int
	m := &meetings{endsOf: c.Ends}
	for _, ends := range c.Ends {
		m.corner = append(m.corner, len(pairs))
		for i, end := range ends {
			for _, other := range ends[:i] {
				pairs = append(pairs, [2]int{end.Tie, other.Tie})
			}
		}
	}
	m.laplacian = newLaplacian(len(c.Ties), pairs)
	return m
}

// A blockFactor takes a period's Hessian for that of a network, whose conductances may have either sign.
type blockFactor struct {
	*meetings
	bends []bend
	// between has the bends' products for the listed pairs, and own for each tie with itself.
	between, own []float64
	// These are by edge and by node.
	shares, inverses, potentials []float64
}

// blocksOf gives a period its factor with its first bend.
func (c *Coupling) blocksOf(p *period) *blockFactor {
	if p.blocks == nil {
		m, ties := c.meetings(), table.Zeros(3, len(c.Ties))
		p.blocks = &blockFactor{m, nil, make([]float64, len(m.edge)), ties[0], make([]float64, len(m.later)+1), ties[1], ties[2]}
	}
	return p.blocks
}

func (f *blockFactor) addBend(area int, b bend) {
	between := f.between[f.corner[area]:]
	for i, share := range b.shares {
		for j, other := range b.shares[:i] {
			between[j] += b.sign * share * other
		}
		between = between[i:]
		f.own[b.ends[i].Tie] += b.sign * share * share
	}
	f.bends = append(f.bends, b)
}

func (f *blockFactor) addGradient(gradient, flowsMW []float64) {
	for _, b := range f.bends {
		b.addTo(gradient, b.sign*b.at(flowsMW))
	}
}

// factor cuts the held ties off. A node's conductance to ground is the sum of its row.
func (f *blockFactor) factor(p *period) {
	const roundingShare = 1e-14 // of the diagonal, which keeps the pivots positive
	clear(f.shares)
	for k, node := range f.node {
		f.inverses[node] = (1 + roundingShare) * (p.slope(k) + f.own[k])
	}
	for area, ends := range f.endsOf {
		net, pair := p.net[p.network.node[area]], f.corner[area]
		for i, end := range ends {
			for j := 0; j < i && !p.held[end.Tie]; j++ {
				if other := ends[j]; !p.held[other.Tie] {
					entry := end.Sign * other.Sign * (net + f.between[pair+j])
					f.shares[f.edge[pair+j]] -= entry
					f.inverses[f.node[end.Tie]] += entry
					f.inverses[f.node[other.Tie]] += entry
				}
			}
			pair += i
		}
	}
	f.laplacian.factor(f.shares, f.inverses)
}

func (f *blockFactor) respond(p *period, gradient []float64) {
	for k, node := range f.node {
		if f.potentials[node] = -gradient[k]; p.compliances[k] == 0 {
			f.potentials[node] = 0
		}
	}
	f.solve(f.shares, f.inverses, f.potentials)
	for k, node := range f.node {
		p.step[k] = f.potentials[node]
	}
}
