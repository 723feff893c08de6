// Package admm brings the areas of one run to agreement on their tie flows. It is pure: tasks come
// out, answers go in, and the caller owns the clock, the network and the disk.
//
// The method is consensus ADMM (Boyd et al. 2011, section 7) read as a market. Each area's latest
// answer stands for it as a linear supply curve, the curves are cleared against each other within
// the ties' limits, and the result is the next round's targets and multipliers. A run moves through
//
//	price ⇄ bound → commit → settle → confirm
//
// with a file for each stage. A run that follows a version first tries to keep it (keep.go), then
// starts from its prices (warmstart.go).
// docs/method.md has the mathematics.
//
// Fields of unexported types are exported only so that Checkpoint can encode them.
package admm
