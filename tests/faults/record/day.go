package record

import "time"

// Day is a day of operation on a compressed clock. A record without one has a study without times.
type Day struct {
	// Length is that of a day. Its day-ahead slot closes at noon, and every slot is equally long.
	Length, Slot time.Duration
	// RunningWhatIfs and QueuedWhatIfs are the coordinator's limits.
	RunningWhatIfs, QueuedWhatIfs int
	// VersionsKept stay in a group's store, and the rest go to its archive. With 0 it has none.
	VersionsKept int
	// Events adds outages, plain runs, and scenarios that are deleted.
	Events bool `json:",omitempty"`
}

// What clients ask for in a day of operation, and in no other record.
const (
	SetTimetable  Op = "set timetable"
	ReadTimetable Op = "timetable"
	ListRuns      Op = "list runs"
	Revise        Op = "revise"
	ReadArea      Op = "area's file"
	ReadInputs    Op = "plan's inputs"
	ReadOverview  Op = "overview"
	ReadDetail    Op = "detail"
	Revoke        Op = "revoke" // `tieline party revoke`
	// A guest is somebody whose certificate is about to be revoked, or has been.
	VisitByCertificate Op = "visit"
	VisitByLogin       Op = "visit by login"
)

// TurnedAway is the code of a submission beyond the limits.
const TurnedAway = "resource_exhausted"

// Slot is a place in the timetable, as the service described it.
type Slot struct {
	Span
	DayAhead bool   `json:",omitempty"`
	State    string `json:",omitempty"`
	Run      string `json:",omitempty"`
	Version  uint64 `json:",omitempty"`
	Reason   string `json:",omitempty"`
}

// The states of a slot, besides Committed and Refused.
const (
	Running = "running"
	Missed  = "missed"
)

// SlotKey stands for the key that the run of a slot does not have.
func SlotKey(run string) string { return "slot-" + run }

// Shelf says how many of a group's versions were seen in its archive.
type Shelf struct {
	At       time.Time
	Group    string
	Versions uint64
}
