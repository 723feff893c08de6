package method

import (
	"bytes"
	"compress/flate"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// checkpointFormat begins every checkpoint. Change it when a field changes its meaning: gob would
// otherwise read an old checkpoint as far as the names match.
const checkpointFormat = "tieline method 13\n"

func init() {
	for _, s := range []stage{&surveying{}, &quoting{}, &keeping{}, &pricing{}, &planning{}, &fixing{}, &descending{}, &trading{}, &settling{}, &firming{}, &confirming{}, &probing{}, &closing{}, &twinClosing{}, &scouting{}, &anchoring{}, &proving{}, &appraising{}} {
		gob.Register(s)
	}
}

const (
	// mostWholeBytes is the largest checkpoint that has the whole state, from which no call need be repeated.
	mostWholeBytes = 3 << 20
	// mostBytes leaves room in one write of the store for the run's progress.
	mostBytes = 15 << 20
	// A market's tables take at least this much for each row and period, once the areas have answered.
	marketCellBytes = 60
)

// Checkpoint returns the whole state if that is small, and otherwise its essentials.
func (r *Run) Checkpoint() []byte {
	cells := 0
	for _, ends := range r.Coupling.Ends {
		cells += len(ends) * r.Coupling.Periods
	}
	markets := len(r.Branches) + 1
	if markets*cells*marketCellBytes <= mostWholeBytes && (r.tooManyMarkets == 0 || markets < r.tooManyMarkets) {
		if whole := encode(r); len(whole) <= mostWholeBytes {
			return r.compressed(whole, flate.NoCompression)
		}
		r.tooManyMarkets = markets
	}
	return r.smallCheckpoint()
}

func (r *Run) smallCheckpoint() []byte {
	if small := r.compressed(encode(r.essentials()), flate.BestSpeed); len(small) <= mostBytes || r.Equilibrium == nil {
		return small
	}
	return r.leastCheckpoint()
}

// leastCheckpoint has only the best agreement, and the flows and prices at which pricing ended. It gives up the attempt
// that is under way and the base version's flows, which only the largest grids with reactances have no room for.
func (r *Run) leastCheckpoint() []byte {
	run := r.essentials()
	if run.Base.FlowsMW, run.Base.Prices = nil, nil; len(run.Branches) > 0 {
		run.Branches = []*branch{{Round: run.Branches[0].Round}}
	}
	if len(run.Branches) > 0 && !r.hasAgreement() {
		run.Repricing, run.SlowCalls = r.publicStage() != pb.Progress_STAGE_PRICE, slowCalls{}
	}
	for _, a := range run.Equilibrium.Market.chosen(called) {
		a.Curve, a.Firmness = point{}, nil
	}
	return r.compressed(encode(run), flate.BestSpeed)
}

// compressed has the leader's other events wait less, by working on several parts at once. Those that are flushed make one stream with the last.
func (r *Run) compressed(encoded []byte, level int) []byte {
	const partBytes = 512 << 10
	parts := slices.Collect(slices.Chunk(encoded, partBytes))
	r.Coupling.Each(len(parts), func(n int) {
		var part bytes.Buffer
		compressor, _ := flate.NewWriter(&part, level) // The level is valid.
		_, _ = compressor.Write(parts[n])              // A buffer takes everything.
		if n+1 < len(parts) {
			_ = compressor.Flush()
		} else {
			_ = compressor.Close()
		}
		parts[n] = part.Bytes()
	})
	return slices.Concat(append([][]byte{[]byte(checkpointFormat)}, parts...)...)
}

// Restore continues from a Checkpoint. After a whole one, the calls that were open then are open again.
func Restore(checkpoint []byte) (*Run, error) {
	r := &Run{}
	if rest, known := bytes.CutPrefix(checkpoint, []byte(checkpointFormat)); !known {
		return nil, errors.New("reading a checkpoint: it was written by another release")
	} else if err := gob.NewDecoder(flate.NewReader(bytes.NewReader(rest))).Decode(r); err != nil {
		return nil, fmt.Errorf("reading a checkpoint: %w", err)
	}
	if r.link(); r.Thinned {
		r.resume()
	}
	for _, b := range r.Branches {
		for _, open := range b.Calls {
			open.Left = 0 // The time without a leader says nothing of the area's pace.
		}
	}
	return r, nil
}

// link sets the pointers that a checkpoint leaves out.
func (r *Run) link() {
	r.Budget.settings = r.Settings
	for _, b := range r.Branches {
		if b.Market == nil { // It could not be resumed.
			b.Market = r.Equilibrium.Market.copy()
		}
		b.run, b.Market.coupling, b.Market.settings = r, r.Coupling, r.Settings
		if b.Calls == nil {
			b.Calls = map[int]*call{}
		}
	}
	if r.Equilibrium != nil {
		r.Equilibrium.Market.coupling, r.Equilibrium.Market.settings = r.Coupling, r.Settings
	}
}

func encode(value any) []byte {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(value); err != nil {
		panic(fmt.Sprintf("method: cannot encode %T: %v", value, err))
	}
	return buffer.Bytes()
}

// A storedTask lets gob encode a task, whose kind it could not otherwise see into.
type storedTask struct{ task *pb.Task }

func (s storedTask) GobEncode() ([]byte, error) { return proto.Marshal(s.task) }

func (s *storedTask) GobDecode(encoded []byte) error {
	s.task = &pb.Task{}
	return proto.Unmarshal(encoded, s.task)
}

// The whole state of a large run is many times what one write can store. Its checkpoint therefore has only what is dear
// to recompute: the prices, the best agreement, and where the first attempt stands. The unit commitments are in the
// areas' states, so a new leader repeats at most the open round. journal/small-checkpoints.md has the measurements.

// essentials is what such a checkpoint holds. It has at most the main branch, which has no stage if that cannot be resumed.
func (r *Run) essentials() *Run {
	run := new(*r)
	run.Branches, run.Chart, run.Thinned = nil, nil, true
	if r.Equilibrium != nil {
		run.Equilibrium = new(*r.Equilibrium)
		run.Equilibrium.Market = r.Equilibrium.Market.thinned(false)
	}
	if r.Best != nil {
		run.Best = new(*r.Best)
		run.Best.Areas = nil
	}
	if len(r.Branches) == 0 {
		return run
	}
	main := r.Branches[0].interrupted()
	if run.Branches = []*branch{main}; r.hasAgreement() {
		run.Equilibrium.Market.continueFrom(r.Branches[0].Market)
	} else if main.Stage == nil {
		run.Repricing, run.SlowCalls = r.publicStage() != pb.Progress_STAGE_PRICE, slowCalls{}
	}
	return run
}

// interrupted returns a thin copy of the branch, in which only the slow areas' plans are still awaited.
func (b *branch) interrupted() *branch {
	r, thin := b.run, &branch{Round: b.Round}
	if thin.Stage = withoutOpenRound(b.Stage); thin.Stage == nil || b.Attempt.Move != nil || b.Attempt.Traded {
		thin.Stage = nil
		if r.Equilibrium == nil {
			thin.Market = b.Market.thinned(false)
		}
		return thin
	}
	thin.StageRounds, thin.Attempt, thin.Calls = b.StageRounds, b.Attempt, map[int]*call{}
	thin.Attempt.Fixed, thin.Attempt.FromBase = nil, maps.Clone(b.Attempt.FromBase)
	m := b.Market.copy()
	for i, open := range b.Calls {
		if a, task := m.Areas[i], open.Task.task; a.StandIn && searches(task) {
			thin.Calls[i] = open
		} else if task.GetConfirm() != nil {
			if a.Confirmed, a.Latest.ExportsMW = false, a.Terms.ExportsMW; task.GetConfirm().GetFromBase() {
				thin.Attempt.FromBase[i] = true
			}
		}
	}
	thin.Market = m.thinned(confirms(b.Stage))
	return thin
}

// withoutOpenRound returns a stage that can go on although only some areas have answered, or nil.
func withoutOpenRound(s stage) stage {
	switch s := s.(type) {
	case *pricing:
		p := *s
		p.Heard, p.Test, p.Highs, p.Windows = nil, nil, make(table.Table, len(p.Highs)), nil
		return &p
	case *fixing:
		f := *s
		if f.Below, f.Cancelling, f.Turns = nil, (cancelling{}), (turns{Failed: true}); f.Repriced == 0 || s.Turns.Taken > 0 {
			f.Rung = f.RungBelow // An area that has already taken a rung has nothing more to fix when it is asked again.
		}
		return &f
	case *firming:
		return &firming{MarkedMW: s.MarkedMW, Stalls: s.Stalls}
	case *descending:
		return s.withoutOpenRound()
	case *closing:
		return s.withoutWalls()
	case *planning, *settling, *confirming, *twinClosing:
		return s
	}
	return nil
}

// thinned leaves out the tables that the next round replaces, or that can be worked out from the curves. Plans
// are kept, if at all, by their distances from the targets, since nearly all of those are zero.
func (m *market) thinned(withPlans bool) *market {
	m = m.copy()
	m.forgetQuotes()
	if m.RampRents = rounded(m.RampRents); !withPlans {
		m.FlowsMW = rounded(m.FlowsMW)
	}
	for _, a := range m.Areas {
		if a.OffMW = nil; withPlans && called(a) {
			a.OffMW = a.Terms.ExportsMW.Map(func(i, t int) float64 { return math.Round(a.offTargetMW(i, t)*0x1p30) / 0x1p30 })
		}
		if called(a) {
			a.Latest, a.Stated, a.BoundMultipliers = point{}, statement{}, nil
		}
		a.Curve = point{rounded(a.Curve.ExportsMW), rounded(a.Curve.Multipliers)}
		a.Lines, a.Terms, a.Firmness, a.MarginalCosts = lineCheck{}, point{}, rounded(a.Firmness), nil
		if a.Penalty.Net != nil {
			weights := rounded(table.Table{a.Penalty.Net, a.Penalty.Split})
			a.Penalty = penalty{weights[0], weights[1]}
		}
	}
	return m
}

// rounded keeps six digits, which gob stores in half the room.
func rounded(values table.Table) table.Table {
	return values.Map(func(i, t int) float64 {
		return math.Float64frombits((math.Float64bits(values[i][t]) + 1<<31) >> 32 << 32)
	})
}

// refill works out the tables that thinned has left out.
func (r *Run) refill(m *market, withPlans bool) {
	m.setFlows(m.FlowsMW)
	for _, a := range m.Areas {
		if a.Curve.ExportsMW == nil && r.Equilibrium != nil && called(a) {
			a.Curve = point{a.Terms.ExportsMW, r.Coupling.Rows(a.Index, r.Equilibrium.Prices)}
		}
		if a.Terms.Multipliers = a.Curve.Multipliers; a.StandIn {
			continue
		}
		if a.Latest = a.Curve; withPlans {
			a.Latest.ExportsMW, a.OffMW = a.OffMW.Map(func(i, t int) float64 { return a.Terms.ExportsMW[i][t] + a.OffMW[i][t] }), nil
		}
		if r.Equilibrium != nil {
			a.BoundMultipliers = r.Coupling.Rows(a.Index, r.Equilibrium.Prices)
		} else {
			a.Plan = nil // Its bound was at multipliers that have been left out.
		}
	}
	if !withPlans && !m.some(func(a *area) bool { return a.Penalty.Net == nil }) {
		m.clear()
	}
}

func (r *Run) resume() {
	if r.Thinned = false; r.Equilibrium != nil {
		r.refill(r.Equilibrium.Market, false)
	}
	if len(r.Branches) == 0 {
		return
	}
	main := r.Branches[0]
	r.refill(main.Market, main.Stage != nil && confirms(main.Stage))
	switch {
	case main.Stage != nil:
		main.Attempt.Fixed = main.Market.copy().Areas
	case r.openProof() != nil && (r.Best == nil || !r.Best.Appraised):
		main.Stage = startProving(main)
	case r.Best != nil && r.Best.Appraised, r.hasAgreement() && !worthAnotherAttempt(main):
		r.Branches, r.Best.Appraised = nil, false
		r.conclude(main)
		return
	case r.hasAgreement():
		main.Stage = startMoreAttempts(main)
	default:
		r.Equilibrium, r.Best, r.Attempts, r.Search = nil, nil, 0, search{}
		main.Market.forgetStates()
		main.follow(started)
	}
	r.advance()
}
