// Package method brings the areas of one run to agreement on their tie flows. It is pure: calls come
// out, answers go in, and the caller owns the clock, the network and the disk.
//
// The method is consensus ADMM (Boyd et al. 2011, section 7) read as a market. Each area's latest
// answer stands for it as a linear supply curve. The curves are cleared against each other within
// the ties' limits, and the result is the next round's targets and multipliers. docs/method.md has
// the mathematics. To read the code, begin with these files:
//
//	transitions.go   the stages of a run, and the one table that leads from each to the next
//	settings.go      every tuned number, with its reason
//	market.go        the state that the stages work on, and the clearing
//	budget.go        the time that is left, and how fast each area answers
//	search.go        the one rule for when a run that has an agreement may stop
//	gap.go           the proof of how much dearer an agreement can be than the optimum
//
// The stages of an ordinary run, in order:
//
//	price.go, stopping.go, slides.go ADMM on the relaxations, its stopping test, and days with spikes
//	fix.go, spikes.go                the dive by rungs, and roundings whose errors cancel
//	settle.go                        ADMM with the units fixed
//	closing.go, walls.go, bids.go    the last MW of a large study, with conflicts.go
//	confirm.go, pump.go              those of any other
//	appraisal.go                     the prices of the agreement
//
// Tiny studies are searched by branch and price: begin with proof.go. sweep.go does so for long horizons.
// For ties with a reactance, marketflows.go has what differs, and delivery.go the physical checks.
//
// Each stage has a file of its own, with a type that holds its state.
//
// Fields of unexported types are exported only so that Checkpoint can encode them.
package method
