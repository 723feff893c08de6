package record

// What clients ask for in a day with events, and in no other record.
const (
	BeginOutage    Op = "record an outage"
	EndOutage      Op = "end an outage"
	LoadScenario   Op = "load a scenario"
	DeleteScenario Op = "delete a scenario"
	ReadMark       Op = "read a mark"
	// LateCopy is a request that was answered long ago, and that the network delivers once more.
	LateCopy Op = "late copy"
	// SubmitDeleted asks for a run of a scenario whose deletion has been acknowledged.
	SubmitDeleted Op = "submit a deleted scenario"
)

// BadInput is the code of a request that the service holds to be wrong.
const BadInput = "invalid_argument"

// Outage takes a tie out of service for a time, or else a unit of an area.
type Outage struct {
	Span
	Name string
	Area string `json:",omitempty"`
}

// Fleeting begins the name of a scenario that changes nothing, and is deleted soon after it is loaded.
const Fleeting = "fleeting-"
