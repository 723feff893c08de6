package rpc

import "tieline/internal/platform/identity"

// Policy has the rule of each procedure that a group serves. One that it does not list is closed, and so is one whose
// rule leaves anything out. A Gate enforces it.
type Policy map[string]Rule

// Rule says who may make a call, and how its answer keeps the promises of docs/guarantees.md.
type Rule struct {
	Roles    []identity.Role
	Majority Majority
	Versions Versions
	Privacy  Privacy
}

// Allow lets a rule stand on one line.
func Allow(roles []identity.Role, majority Majority, versions Versions, privacy Privacy) Rule {
	return Rule{roles, majority, versions, privacy}
}

// Majority says whether a replica that is cut off from its group may answer.
type Majority int

const (
	// WithMajority has the gate read from the store, unless the handler has been there during the call.
	WithMajority Majority = iota + 1
	// EvenAlone is for what is signed, is checked against an epoch, or describes only the replica's own links.
	EvenAlone
)

// Versions says which versions an answer can name. A client of the coordinator is told of none that no area has
// installed, and is given none as the latest while the disk may be an older copy.
type Versions int

const (
	// NoVersion is for an answer that has no field for one.
	NoVersion Versions = iota + 1
	// AskedVersion is true on any disk, unless the answer is that there is no such version or run.
	AskedVersion
	// LatestVersion is named as the latest, or implied to be so.
	LatestVersion
	// AskedOrLatest is LatestVersion unless the request names a version or a run.
	AskedOrLatest
	// LatestRuns is LatestVersion, except that runs are listed before the first version, even while an area is away.
	LatestRuns
	// LatestIfSure is left out in place of failing the call, which is needed most while the areas are away.
	LatestIfSure
	// AreasVersions go to an area, or are those that it has. The protocol itself says what they count for.
	AreasVersions
)

// Privacy says what a caller from another party is shown.
type Privacy int

const (
	// OwnParty turns such a caller away, whatever its role.
	OwnParty Privacy = iota + 1
	// Redacted has the gate take out all that the caller's area may not know.
	Redacted
	// AcrossBorder is for gateways alone. Each field that can reach one is listed in a test.
	AcrossBorder
)
