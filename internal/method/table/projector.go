package table

import "math"

// A Projector is the orthogonal projection onto the vectors that are at right angles to some others.
// Unlike a Table, it is changed in place.
type Projector Table

// Identity is the projector from which nothing has been excluded yet.
func Identity(size int) Projector {
	p := Zeros(size, size)
	for i := range p {
		p[i][i] = 1
	}
	return Projector(p)
}

// Apply returns the projection of a vector.
func (p Projector) Apply(vector []float64) []float64 {
	projected := make([]float64, len(p))
	for i, value := range vector {
		addMultiple(projected, value, p[i])
	}
	return projected
}

// Exclude makes every projection orthogonal to a vector, unless what is left of that is no longer than
// the noise. This is one step of the Gram-Schmidt process, done twice to remove its rounding error.
// It returns what was left.
func (p Projector) Exclude(vector []float64, noise float64) []float64 {
	left := Table{p.Apply(vector)}
	if math.Sqrt(left.Dot(left)) <= noise {
		return nil
	}
	left[0] = p.Apply(left[0])
	square := left.Dot(left)
	for i, value := range left[0] {
		addMultiple(p[i], -value/square, left[0])
	}
	return left[0]
}

func addMultiple(to []float64, factor float64, from []float64) {
	if factor != 0 {
		for i, value := range from {
			to[i] += factor * value
		}
	}
}
