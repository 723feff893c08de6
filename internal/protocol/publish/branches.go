package publish

// These bound what the coordinator can make an area hold for one run. See Order in border.proto.
const (
	// MostBranches is how many calls an area can have open in a run.
	MostBranches = 16
	// MostKeptStates is how many old states the coordinator can ask it to keep.
	MostKeptStates = 64
)
