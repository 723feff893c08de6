// Package publish commits a version in every area or in none. It is two-phase commit in which the
// coordinator (package ledger) and each area (package participant) is itself a replicated store.
//
//  1. Every area stores its plan under a PlanKey, and cannot withdraw it: Area.Prepare.
//  2. The coordinator stores the proposal, which says that all have, and only then reads its clock.
//  3. One conditional write gives the run its outcome, and the version its number and its certificate: Ledger.Publish.
//  4. The areas hear or ask what was decided, and install the plan that it names: Area.Apply.
//
// An area's vote may stand for later versions that leave its flows alone. It then skips the first step of those.
//
// This package has what both sides share: a version, its certificate, and its keys in a store. Package archive moves old
// versions out of either store, and package recovery rebuilds a ledger that was restored from a backup.
//
// None of them keeps state in memory. Every function is a sequence of reads and conditional writes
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

// ErrNoRoom means that a run was not accepted because too many of its kind are open.
var ErrNoRoom = errors.New("the run was turned away")

// ErrNotAllowed means that the caller may make a call, but not with this request.
var ErrNotAllowed = errors.New("you may not make this request")

// ErrNeedsPerson means that a restore cannot go on without losing a version, or believing one that it cannot verify.
var ErrNeedsPerson = errors.New("the restore needs a person's decision")
