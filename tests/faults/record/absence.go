package record

import "time"

// The calls about standing votes.
const (
	RevokeVote  Op = "revocation of a vote"
	ReadInForce Op = "flows in force"
)

// What docs/daily-use.md promises.
const (
	VoteLasts   = 96
	AbsentAfter = 15 * time.Second
	CatchUpTime = 30 * time.Second
)

// The duties of an area with a standing vote: the first while it is cut off, and the second on its return.
const (
	MustServeInForce Duty = "serve its flows in force"
	MustCatchUp      Duty = "catch up"
)
