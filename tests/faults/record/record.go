// Package record is all that passes from a fault run to its checker: what clients sent and got
// back, and what was done to the cluster meanwhile.
package record

import (
	"encoding/json"
	"slices"
	"time"
)

// Coordinator names the coordinator's group. Every other group is named after its area.
const Coordinator = "coordinator"

// Record is a whole history. All its calls were timed by one clock.
type Record struct {
	Setup   Setup
	Calls   []Call
	Faults  []Fault
	Windows []Window
	Exits   []Exit
	Shelves []Shelf
	// Panics has the first that each node's log shows it to have survived.
	Panics []string
	// Bodies holds each distinct set of flows and each distinct plan once, by digest.
	Bodies map[string]json.RawMessage
}

// Setup describes the cluster.
type Setup struct {
	Seed uint64
	// Groups gives the group of each replica.
	Groups map[string]string
	// Workers gives the area of each worker.
	Workers map[string]string
	Ties    map[string]Tie
	Periods int
	Day     *Day `json:",omitempty"`
	// Pool says that the load is mostly what-ifs.
	Pool bool `json:",omitempty"`
	// Hold says that most runs allow an area to be held.
	Hold bool `json:",omitempty"`
	// Voters are the areas that give standing votes.
	Voters []string `json:",omitempty"`
	// IntegerOnly names an area that returns only complete plans, and need not prove a bound.
	IntegerOnly string `json:",omitempty"`
	// FullSize says that the study is too large for a central solve, and that two areas revise their files.
	FullSize bool `json:",omitempty"`
}

// Tie names the areas at the two ends of a tie.
type Tie struct{ From, To string }

// Flows has each tie's flow in MW, by period.
type Flows map[string][]float64

// Span is an interval of time.
type Span struct{ Start, End time.Time }

// Contains reports whether all of other lies within s.
func (s Span) Contains(other Span) bool {
	return !other.Start.Before(s.Start) && !other.End.After(s.End)
}

// Overlaps reports whether the spans share an instant.
func (s Span) Overlaps(other Span) bool {
	return !other.End.Before(s.Start) && !other.Start.After(s.End)
}

// Op is what a client asked for.
type Op string

const (
	Submit       Op = "submit"
	Follow       Op = "follow"
	Cancel       Op = "cancel"
	Command      Op = "command" // `tieline run`, from submission to outcome
	ReadSchedule Op = "schedule"
	ReadPlan     Op = "plan"
	ReadWhatIf   Op = "what-if plan"
	ReadAudit    Op = "audit log"
	ListAnswered Op = "answered runs"
	Intrude      Op = "intrusion" // all that a stranger's gateway sent to one replica in an attack
)

// ReadsVersion reports whether a reply tells of a version, or that there is none.
func (o Op) ReadsVersion() bool {
	return o == ReadSchedule || o == ReadPlan || o == ReadOverview || o == ReadDetail
}

// Call is one request and its reply.
type Call struct {
	Span
	Op   Op
	Node string `json:",omitempty"`
	// Request is the run that the call is about, if any.
	Request Request `json:",omitzero"`
	// Asked is the version to read, or 0 for the latest.
	Asked uint64 `json:",omitempty"`
	// Holder is the guest who calls, or whose certificate is revoked.
	Holder string `json:",omitempty"`
	// Outage and Scenario are what the call records, ends, loads or deletes.
	Outage   Outage `json:",omitzero"`
	Scenario string `json:",omitempty"`
	// Measured is what a revision newly states.
	Measured Measurement `json:",omitzero"`

	// Code is empty on success. Otherwise it is an RPC code, NoReply, or a command's exit status.
	Code  string `json:",omitempty"`
	Error string `json:",omitempty"`
	Run   Run    `json:",omitzero"`
	// PrintedBound is the gap bound that a command printed with its outcome. It is negative if there was none.
	PrintedBound *float64 `json:",omitempty"`
	// Version and Body are what a read returned. Body is a digest.
	Version uint64 `json:",omitempty"`
	Body    string `json:",omitempty"`
	// Rolled is a digest of the flows or the plan in force over the horizon of the next roll.
	Rolled string `json:",omitempty"`
	// Adopted is the time for which a plan was put in force.
	Adopted Span `json:",omitzero"`
	// Held names the areas that a schedule says were held, as Decision.Held does.
	Held string `json:",omitempty"`
	// Absent does the same for absent areas, or names the one whose vote is revoked.
	Absent string `json:",omitempty"`
	// Detail is a digest of all that the control room shows of a version.
	Detail string `json:",omitempty"`
	// Revision numbers an area's file. Base is the version that a plan was made from.
	Revision uint64 `json:",omitempty"`
	Base     uint64 `json:",omitempty"`
	Slots    []Slot `json:",omitempty"`
	Votes    []Vote `json:",omitempty"`
	// Keys has the key of each run in a list, by its id.
	Keys map[string]string `json:",omitempty"`
	// Lines are the entries of an audit log or the ids of answered runs, by their numbers.
	Lines map[uint64]string `json:",omitempty"`
	// Replies counts those that an intruder got, and Shown names the ties and orders in them.
	Replies int      `json:",omitempty"`
	Shown   []string `json:",omitempty"`
}

// The codes that the checker tells apart.
const (
	NotFound     = "not_found"
	NoReply      = "no reply"
	ExitBadInput = "exit status 2"
	ExitRefused  = "exit status 3"
	ExitUnknown  = "exit status 4"
)

// Definite reports whether a call succeeded or was rejected, so that there is no use in repeating it.
func (c Call) Definite() bool { return c.Code == "" || c.Code == NotFound || c.Misread() }

// Misread reports whether the service blamed the request. The harness sends no bad ones.
func (c Call) Misread() bool {
	return slices.Contains([]string{"invalid_argument", "failed_precondition", "already_exists",
		"permission_denied", "unauthenticated"}, c.Code)
}

// Request is a run as its client wanted it.
type Request struct {
	Key        string
	Deadline   time.Duration
	Scenario   string `json:",omitempty"`
	FromPeriod uint32 `json:",omitempty"`
	WhatIf     bool   `json:",omitempty"`
	AllowHold  bool   `json:",omitempty"`
	// Plain leaves it to the service to keep the periods that have begun.
	Plain bool `json:",omitempty"`
	// Slot is set if the timetable started the run, and the client only follows it.
	Slot Span `json:",omitzero"`
}

// Timed begins the key of each run that has no other publishing run beside it, and whose wait is reported.
const Timed = "timed"

// Patient is a deadline that no fault of the harness should make a run miss.
const Patient = 10 * time.Minute

// Run is a run as the service described it. A command reports no times, progress or flows.
type Run struct {
	ID        string
	Submitted time.Time `json:",omitzero"`
	Deadline  time.Time `json:",omitzero"`
	Decided   time.Time `json:",omitzero"`
	Reason    string    `json:",omitempty"`
	// Start is that of period 0, in a study with times.
	Start      time.Time `json:",omitzero"`
	FromPeriod uint32    `json:",omitempty"`
	// Flows is a digest.
	Flows string `json:",omitempty"`
	// GapBound is negative if the service gave no finite number.
	GapBound float64 `json:",omitempty"`
	// NoGapBound says why there is none.
	NoGapBound string `json:",omitempty"`
	Progress
	Decision
}

// Progress is how far a run has come.
type Progress struct {
	Stage string `json:",omitempty"`
	Round uint32 `json:",omitempty"`
	// Solves is the sum over the areas.
	Solves uint32 `json:",omitempty"`
	// Reached counts the areas that have answered.
	Reached int  `json:",omitempty"`
	Warm    bool `json:",omitempty"`
}

// PastPricing reports whether the run has left its first stage.
func (p Progress) PastPricing() bool { return p.Round > 0 && p.Stage != "queued" && p.Stage != "price" }

// Decision is how a run ended. It is zero until then.
type Decision struct {
	Outcome string `json:",omitempty"`
	Refusal string `json:",omitempty"`
	Version uint64 `json:",omitempty"`
	Latest  uint64 `json:",omitempty"`
	// These name the areas that were held and absent, with spaces between them.
	Held   string `json:",omitempty"`
	Absent string `json:",omitempty"`
}

// The outcomes of a run.
const (
	Committed = "committed"
	Evaluated = "evaluated"
	Refused   = "refused"
)

// Fault is one injury, from when it was in full effect until its healing began.
type Fault struct {
	Span
	Kind   string
	Nodes  []string
	Detail string `json:",omitempty"`
	// Leader says that the fault was aimed at a group's leader.
	Leader bool `json:",omitempty"`
	// Silences says that the clients could get no reply from the nodes, not even a hang-up.
	Silences bool `json:",omitempty"`
	// Disables names the groups that could take no part in a run meanwhile.
	Disables []string `json:",omitempty"`
}

// Duty is something that the service owes once the faults in force are few enough.
type Duty string

const (
	MustCommit      Duty = "commit a new run"
	MustEvaluate    Duty = "evaluate a new what-if"
	MustServeLatest Duty = "serve the latest version"
	MustServeOld    Duty = "serve a version by number"
)

// Window is the time that the service was given for a duty. The calls show whether it was done.
type Window struct {
	Span
	Duty Duty
	Node string `json:",omitempty"`
}

// Fulfils reports whether the call shows the window's duty done after its start.
func (c Call) Fulfils(w Window) bool {
	switch w.Duty {
	case MustCommit:
		return c.Run.Outcome == Committed && c.Run.Submitted.After(w.Start)
	case MustEvaluate:
		return c.Run.Outcome == Evaluated && c.Run.Submitted.After(w.Start)
	case MustServeInForce:
		return c.Op == ReadInForce && c.Code == "" && c.Node == w.Node && !c.Start.Before(w.Start)
	}
	return c.Op == ReadSchedule && c.Code == "" && c.Node == w.Node && !c.Start.Before(w.Start) &&
		(c.Asked == 0) == (w.Duty != MustServeOld)
}

// Exit is a process that ended without being told to.
type Exit struct {
	At     time.Time
	Node   string
	Status string
}
