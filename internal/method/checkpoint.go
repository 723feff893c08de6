package method

import (
	"bytes"
	"compress/flate"
	"encoding/gob"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// checkpointFormat begins every checkpoint. Change it when a field changes its meaning: gob would
// otherwise read an old checkpoint as far as the names match.
const checkpointFormat = "tieline method 7\n"

func init() {
	for _, s := range []stage{&surveying{}, &quoting{}, &keeping{}, &pricing{}, &planning{}, &fixing{}, &trading{}, &settling{}, &confirming{}, &probing{}, &closing{}, &appraising{}} {
		gob.Register(s)
	}
}

const (
	// mostWholeBytes is the largest checkpoint that has the whole state, from which no call need be repeated.
	mostWholeBytes = 3 << 20
	// A market's tables take at least this much for each row and period, once the areas have answered.
	marketCellBytes = 60
)

// Checkpoint returns the whole state if that is small, and otherwise its essentials.
func (r *Run) Checkpoint() []byte {
	cells := 0
	for _, ends := range r.Coupling.Ends {
		cells += len(ends) * r.Coupling.Periods
	}
	if (len(r.Branches)+1)*cells*marketCellBytes <= mostWholeBytes {
		if whole := encode(essentials{Run: *r, Whole: true}); len(whole) <= mostWholeBytes {
			return compressed(whole, flate.NoCompression)
		}
	}
	return r.smallCheckpoint()
}

func (r *Run) smallCheckpoint() []byte { return compressed(encode(r.essentials()), flate.BestSpeed) }

func compressed(encoded []byte, level int) []byte {
	checkpoint := bytes.NewBufferString(checkpointFormat)
	compressor, _ := flate.NewWriter(checkpoint, level) // The level is valid.
	_, _ = compressor.Write(encoded)                    // A buffer takes everything.
	_ = compressor.Close()
	return checkpoint.Bytes()
}

// Restore continues from a Checkpoint. After a whole one, the calls that were open then are open again.
func Restore(checkpoint []byte) (*Run, error) {
	var e essentials
	if rest, known := bytes.CutPrefix(checkpoint, []byte(checkpointFormat)); !known {
		return nil, errors.New("reading a checkpoint: it was written by another release")
	} else if err := gob.NewDecoder(flate.NewReader(bytes.NewReader(rest))).Decode(&e); err != nil {
		return nil, fmt.Errorf("reading a checkpoint: %w", err)
	}
	r := &e.Run
	if r.link(); !e.Whole {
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
