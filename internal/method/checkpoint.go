package method

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// checkpointFormat begins every checkpoint. Change it when a field changes its meaning: gob would
// otherwise read an old checkpoint as far as the names match.
const checkpointFormat = "tieline method 5\n"

func init() {
	for _, s := range []stage{&surveying{}, &quoting{}, &keeping{}, &pricing{}, &planning{}, &fixing{}, &trading{}, &settling{}, &confirming{}, &feasibilityCheck{}, &outbidding{}, &appraising{}} {
		gob.Register(s)
	}
}

// Checkpoint returns the whole state.
func (r *Run) Checkpoint() []byte { return append([]byte(checkpointFormat), encode(r.shared)...) }

// Restore continues from a Checkpoint. The calls that were open then are open again.
func Restore(checkpoint []byte) (*Run, error) {
	encoded, known := bytes.CutPrefix(checkpoint, []byte(checkpointFormat))
	if !known {
		return nil, errors.New("the checkpoint was written by another release")
	}
	r := &Run{}
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&r.shared); err != nil {
		return nil, fmt.Errorf("reading a checkpoint: %w", err)
	}
	r.link()
	for _, b := range r.Branches {
		for _, open := range b.Calls {
			open.Left = 0 // The time without a leader says nothing of the area's pace.
		}
	}
	return r, nil
}

// link sets the pointers that a checkpoint leaves out.
func (r *Run) link() {
	r.Budget.settings, r.Budget.integerOnly = r.Settings, r.isIntegerOnly
	for _, b := range r.Branches {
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
