// Package publish commits a version in every area or in none. It is two-phase commit in which the
// coordinator (Ledger) and each participant (Area) is itself a replicated store.
//
//  1. Every area stores its plan under a PlanKey, and cannot withdraw it: Area.Prepare.
//  2. The coordinator stores the proposal, which says that all have, and only then reads its clock.
//  3. One conditional write gives the run its outcome, and the version its number and its certificate: Ledger.Publish.
//  4. The areas hear or ask what was decided, and install the plan that it names: Area.Apply.
//
// An area's vote may stand for later versions that leave its flows alone. It then skips the first step of those.
//
// Nothing here keeps state in memory. Every function is a sequence of reads and conditional writes
// that may be abandoned after any of them, repeated, or raced against any other.
package publish

import "errors"

var (
	// ErrNotFound means that no such run, version or plan exists, or that it is no longer kept.
	ErrNotFound = errors.New("not found")
	// ErrBaseMoved means that another version was committed after the one that a plan follows.
	ErrBaseMoved = errors.New("the base version is no longer the latest")
	// ErrAhead means that the coordinator has forgotten what an area learnt from it.
	ErrAhead = errors.New("this area is ahead of the coordinator, which must have been founded anew instead of restored from a backup")
	// ErrVoteFell means that a proposal counts on a standing vote which does not cover it, or has been revoked.
	ErrVoteFell = errors.New("a standing vote no longer counts")
	// ErrRunOver means that the area has already heard the run's outcome.
	ErrRunOver = errors.New("the run is over")
)
