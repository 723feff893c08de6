package record

import "time"

// What an area's operator asks for, to write its record.
const (
	Adopt           Op = "adoption"
	ReadPlanInForce Op = "plan in force"
)

// Measurement says where a unit or a store stands as a period begins.
type Measurement struct {
	Name string
	At   time.Time
	// Value is a unit's output, or a store's level.
	Value float64
	// On and Since are a unit's status, and when it last changed.
	On    bool      `json:",omitempty"`
	Since time.Time `json:",omitzero"`
}
