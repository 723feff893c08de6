package method

// To repair the base version is the way out for a run whose first attempt found no agreement. Some days
// allow only a few unit commitments, such as a solar noon after a given morning, and the base version
// has one that fitted until the last update. So the areas return to its flows and its commitments, as
// in keep.go, and confirm from there for as long as any attempt may.

func mayRepairBase(b *branch) bool {
	r := b.run
	return r.Best == nil && b.isMain() && r.Base.FlowsMW != nil && !r.Base.Repaired
}

func startRepairing(b *branch) stage {
	b.run.Base.Repaired = true
	b.returnToEquilibrium()
	b.Attempt = attempt{SettledAgain: true} // Nothing has settled, so there is nothing to go back to.
	return confirmBaseFlows(b)
}
