package admm

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// Run is the state of one negotiation. It is not safe for concurrent use.
type Run struct{ negotiation }

type negotiation struct {
	FromPeriod int
	Periods    int // from there on
	Ties       []tie
	Areas      []*area

	Stage       stage
	Round       uint32        // counts the times that tasks were handed out
	StageRounds int           // how many of those fell in this stage
	Left, Span  time.Duration // until the deadline: now, and when the run was first told

	// TypicalPrice sets the money scale. It is zero until the first answers are in.
	TypicalPrice float64
	FlowsMW      table // the latest clearing
	// ShownMismatchMW is as of the last round's end. To work it out after every answer would make
	// a round's cost grow with areas × ties.
	ShownMismatchMW float64

	Base       inheritance
	Pricing    pricing
	Reaching   reaching
	Committing committing
	Settling   settling
	Pump       pump

	Agreement *agreement
	Failure   *Failure
}

// An area is all that the coordinator knows of one. Its tables are signed as its exports.
type area struct {
	Name       string
	Ends       []end
	CapacityMW float64

	Penalty penalty
	Terms   point // its targets and multipliers from the latest clearing
	Curve   point // its damped answers
	Latest  point // its latest answer

	State    uint64 // names the private state that its next task continues from
	Whole    bool
	Short    []bool
	Residual float64
	ExcessMW float64
	// Confirmed says that Latest has a validated plan behind it.
	Confirmed bool
	// Stands says that its plan of the base version holds on today's data.
	Stands bool

	Afresh        bool // its next commit task is to release every fixing
	Anchored      bool
	AnchoredCalls int       // to confirm, in this stage
	WasOffMW      []float64 // in its last answer while settling, for each period
	AnsweredIn    uint32

	Open     *request
	Asked    bool // in this stage
	Solves   uint32
	Failures int // in a row
	Pace     pace
}

type stage int

const (
	stageOpen stage = iota
	stagePrice
	stageBound
	stageReach
	stageScrutinise
	stageCommit
	stageSettle
	stageConfirm
	stageKeep
	stageDone
)

// New starts a negotiation.
func New(problem Problem) *Run {
	r := &Run{negotiation{
		Periods:    int(problem.Grid.GetPeriods()) - problem.FromPeriod,
		FromPeriod: problem.FromPeriod,
		Ties:       readTies(problem),
	}}
	for _, name := range problem.Grid.GetAreas() {
		a := &area{Name: name, Ends: readEnds(problem, name)}
		for i, e := range a.Ends {
			a.CapacityMW += r.Ties[e.Tie].capacityMW()
			r.Ties[e.Tie].Sides = append(r.Ties[e.Tie].Sides, side{len(r.Areas), i})
		}
		r.Areas = append(r.Areas, a)
	}
	r.FlowsMW = r.leastFlows()
	r.start(problem)
	return r
}

// Restore continues from a Checkpoint. The requests that were open then are open again.
func Restore(checkpoint []byte) (*Run, error) {
	r := &Run{}
	if err := gob.NewDecoder(bytes.NewReader(checkpoint)).Decode(&r.negotiation); err != nil {
		return nil, fmt.Errorf("reading a checkpoint: %w", err)
	}
	for _, a := range r.Areas {
		if a.Open != nil {
			a.Open.Left = 0 // the time without a leader says nothing of the area's pace
		}
	}
	return r, nil
}

// Checkpoint returns the whole state.
func (r *Run) Checkpoint() []byte { return encode(r.negotiation) }

func encode(value any) []byte {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(value); err != nil {
		panic(fmt.Sprintf("admm: cannot encode %T: %v", value, err))
	}
	return buffer.Bytes()
}

// Tick tells the run how long is left. Call it a few times a second; it may open requests.
func (r *Run) Tick(left time.Duration) {
	r.setClock(left)
	r.advance()
}

// advance takes the stage's next step once every area that is worth waiting for has answered.
func (r *Run) advance() {
	if r.Agreement != nil && r.Stage != stageDone && r.spare() < r.Span/10 {
		r.finish() // it was only looking for a better one
		return
	}
	if slices.ContainsFunc(r.Areas, func(a *area) bool { return a.Open != nil && !r.slow(a) }) {
		return
	}
	switch r.Stage {
	case stageOpen:
		r.open()
	case stagePrice:
		r.price()
	case stageBound:
		r.bound()
	case stageReach:
		r.reach()
	case stageScrutinise:
		r.scrutinise()
	case stageCommit:
		r.commit()
	case stageSettle:
		r.settle()
	case stageConfirm:
		r.confirm()
	case stageKeep:
		r.keep()
	case stageDone:
	}
}

func (r *Run) enter(next stage) {
	r.Stage, r.StageRounds = next, 0
	for _, a := range r.Areas {
		a.Asked = false
	}
	r.advance()
}

func (r *Run) every(holds func(*area) bool) bool {
	return !slices.ContainsFunc(r.Areas, func(a *area) bool { return !holds(a) })
}

func (r *Run) anywhere(holds func(a *area, t int) bool) bool {
	for _, a := range r.Areas {
		for t := range r.Periods {
			if holds(a, t) {
				return true
			}
		}
	}
	return false
}

// Outcome returns the agreement or the failure, or neither while the run goes on.
func (r *Run) Outcome() (*Agreement, *Failure) {
	switch {
	case r.Stage != stageDone:
		return nil, nil
	case r.Failure != nil:
		return nil, r.Failure
	default:
		return r.publishable(r.Agreement), nil
	}
}

// Reopen withdraws the agreement because an area no longer has the plan that it confirmed.
func (r *Run) Reopen() {
	if r.Failure == nil {
		r.startOver()
	}
}

// startOver recomputes all that the areas keep for this run. The prices are still good.
func (r *Run) startOver() {
	r.Agreement = nil
	r.recompute()
}

func (r *Run) recompute() {
	r.Committing = committing{}
	for _, a := range r.Areas {
		a.State, a.Open, a.Confirmed, a.Anchored = 0, nil, false, false
	}
	if r.Pricing.Converged != nil {
		r.restore(r.Pricing.Converged)
	}
	r.Pricing.Converged = nil
	if r.TypicalPrice == 0 {
		r.enter(stageOpen)
	} else {
		r.enter(stagePrice)
	}
}

func (r *Run) fail(failure Failure) {
	r.Failure = &failure
	r.finish()
}

func (r *Run) finish() {
	for _, a := range r.Areas {
		a.Open = nil
	}
	r.ShownMismatchMW = r.mismatchMW()
	if r.Agreement != nil && r.Failure == nil { // It may be the base's, or an earlier pass's.
		r.ShownMismatchMW = r.Agreement.MismatchMW
	}
	r.enter(stageDone)
}

// Progress reports where the run stands.
func (r *Run) Progress() *pb.Progress {
	stage := r.Stage
	if stage == stageReach {
		stage = r.Reaching.Resume
	}
	progress := &pb.Progress{
		Stage:      publicStages[stage],
		Round:      r.Round,
		MismatchMw: r.ShownMismatchMW,
		Solves:     map[string]uint32{},
		Warm:       r.Base.Warm,
	}
	for _, a := range r.Areas {
		progress.Solves[a.Name] = a.Solves
		if a.Open != nil {
			progress.WaitingFor = append(progress.WaitingFor, a.Name)
		}
	}
	return progress
}

var publicStages = map[stage]pb.Progress_Stage{
	stageOpen:       pb.Progress_STAGE_PRICE,
	stagePrice:      pb.Progress_STAGE_PRICE,
	stageBound:      pb.Progress_STAGE_PRICE,
	stageKeep:       pb.Progress_STAGE_PRICE,
	stageScrutinise: pb.Progress_STAGE_COMMIT,
	stageCommit:     pb.Progress_STAGE_COMMIT,
	stageSettle:     pb.Progress_STAGE_SETTLE,
	stageConfirm:    pb.Progress_STAGE_CONFIRM,
	stageDone:       pb.Progress_STAGE_PUBLISH,
}
