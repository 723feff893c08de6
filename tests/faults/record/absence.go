package record

import "time"

// The calls about standing votes.
const (
	RevokeVote  Op = "revocation of a vote"
	ReadInForce Op = "flows in force"
	ReadVotes   Op = "standing votes"
)

// Vote is a standing vote, as a replica described it.
type Vote struct {
	Area string
	// Version is the one with which it was given.
	Version                         uint64
	CoversRoll, Revoked, Replanning bool `json:",omitempty"`
	// Trouble is why it is revoked or covers no roll. Only the area's gateway knows that.
	Trouble string `json:",omitempty"`
}

// What docs/absence.md promises.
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
