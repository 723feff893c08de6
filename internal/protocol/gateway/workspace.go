package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/gzipped"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// What is kept of the errors in runs that are over.
const (
	failuresKept = 200

	maxFailureBytes = 64 << 10
)

// The gateway's own keys. Package publish has the rest.
const failurePrefix = "failure/"

func resultPrefix(run string) string { return participant.Scratch(run) + "result/" }

func resultKey(run string, id uint64) string { return fmt.Sprintf("%s%016x", resultPrefix(run), id) }
func stateKey(run string, id uint64) string {
	return fmt.Sprintf("%sstate/%016x", participant.Scratch(run), id)
}
func planKey(run string, id uint64) string {
	return fmt.Sprintf("%splan/%016x", participant.Scratch(run), id)
}

func allResults(run string) []store.Span {
	return []store.Span{store.Under(resultPrefix(run)), store.Under(participant.Scratch(run) + "state/"), store.Under(participant.Scratch(run) + "plan/")}
}

// joinRun copies the area's files for a brief, unless an earlier leader has, and returns the run's
// results so far. The run keeps these copies, whatever the operator loads later, until it is overtaken.
func joinRun(ctx context.Context, area participant.Area, order *pb.Order) ([]*records.Result, error) {
	s, brief := area.Store, order.Brief
	if err := areafiles.NoteHorizon(ctx, s, brief); err != nil {
		return nil, err
	}
	var inputs records.Inputs
	var joined, copied, hasVoted bool
	var results []*records.Result
	var adoptedEarlier []string
	key, member := participant.InputsKey(brief), participant.Joined(brief.Run)
	err := areafiles.ReadFiles(ctx, s, brief.Scenario, &inputs, store.Count(areafiles.RevisionKey, &inputs.Revision), participant.HasStandingPlans(&hasVoted),
		absence.LastAdoptedEarlier(&adoptedEarlier), store.Has(member.Key, &joined), store.Has(key, &copied), store.All(store.Under(resultPrefix(brief.Run)), &results))
	if err != nil || copied {
		return results, err
	}
	change := participant.JoinAs(brief)
	if order.Unconfirmed { // This may not be the first run, so it makes no founder.
		change = participant.Join(brief.Run)
	}
	change.NewWork = true
	if joined {
		change = store.Change{If: []store.Condition{member}}
	}
	change.If = append(change.If, store.Absent(key))
	change.Put = append(change.Put, store.Record(key, &inputs))
	if hasVoted || len(adoptedEarlier) > 0 {
		adopted, err := absence.AdoptedPast(ctx, area, brief)
		if err != nil {
			return nil, err
		}
		change.Put = append(change.Put, adopted.Entries(brief)...)
	}
	if copied, err = s.Write(ctx, change); err == nil && !copied {
		err = publish.ErrRunOver // Or else an earlier attempt has landed, and the next will see that.
	}
	return results, err
}

// filesRevised reports whether the files in force differ from those that were copied for a brief.
func filesRevised(ctx context.Context, s store.Store, brief *pb.Brief) (bool, error) {
	var copied *records.Inputs
	var inForce records.Inputs
	err := areafiles.ReadFiles(ctx, s, brief.Scenario, &inForce, store.One(participant.InputsKey(brief), &copied))
	inForce.Revision = copied.GetRevision() // Only the contents count.
	return !proto.Equal(copied, &inForce), err
}

// readInputs gathers what a worker builds the problem of a run from.
func readInputs(ctx context.Context, area participant.Area, name string, brief *pb.Brief) (*pb.GetInputsResponse, error) {
	var inputs *records.Inputs
	var departed *records.StandingPlan
	var tail []byte
	err := store.Read(ctx, area.Store, store.One(participant.InputsKey(brief), &inputs), store.One(absence.AdoptedKey(brief), &departed), store.Bytes(absence.TailKey(brief), &tail))
	if err != nil {
		return nil, err
	}
	if inputs == nil {
		return nil, fmt.Errorf("the inputs of run %q: %w", brief.Run, publish.ErrNotFound)
	}
	// A plan that a restore has lost is no obstacle to a day-ahead run. The worker decides.
	basePlan, err := absence.ContinuedPlan(ctx, area, brief, departed)
	if err != nil {
		return nil, err
	}
	response, err := unpack(ctx, area, name, brief, inputs, basePlan)
	if err == nil {
		response.AdoptedTailJson, err = gzipped.Decompress(tail)
	}
	if err == nil && basePlan == nil && brief.FromPeriod > 0 {
		response.KeptFlows, err = absence.KeptFlows(ctx, area, brief)
	}
	if err == nil && len(brief.Held) > 0 {
		err = absence.FixHeldTies(ctx, area, response, departed)
	}
	return response, err
}

func unpack(ctx context.Context, area participant.Area, name string, brief *pb.Brief, inputs *records.Inputs, basePlan []byte) (*pb.GetInputsResponse, error) {
	earlierPlan, err := area.RolledFromPlan(ctx, brief)
	if err != nil {
		return nil, err
	}
	response, err := unpackFiles(name, brief, inputs)
	var errs [2]error
	response.BasePlanJson, _, errs[0] = frozen.AsFollowed(basePlan)
	response.RolledFromPlanJson, errs[1] = gzipped.Decompress(earlierPlan)
	return response, errors.Join(err, errs[0], errs[1])
}

func unpackFiles(name string, brief *pb.Brief, inputs *records.Inputs) (*pb.GetInputsResponse, error) {
	file, fileErr := gzipped.Decompress(inputs.AreaGzip)
	patch, patchErr := gzipped.Decompress(inputs.PatchGzip)
	return &pb.GetInputsResponse{Area: name, Brief: brief, AreaJson: file, PatchJson: patch}, errors.Join(fileErr, patchErr)
}

// outcome is all that a worker returned for a job.
type outcome struct {
	result          *records.Result
	state, planJSON []byte
	failure         string
}

// save stores the outcome and the run's count of answers, and deletes some older outcomes, in one write.
func (o *outcome) save(ctx context.Context, s store.Store, run string, expired []*records.Result, answered store.Entry) error {
	id := o.result.Answer.State
	change := store.Change{
		If:  []store.Condition{participant.Joined(run)},
		Put: []store.Entry{store.Record(resultKey(run, id), o.result), {Key: stateKey(run, id), Value: o.state}, answered},
	}
	if o.result.HasPlan {
		change.Put = append(change.Put, store.Entry{Key: planKey(run, id), Value: gzipped.CompressPlan(o.planJSON)})
	}
	for _, result := range expired {
		old := result.Answer.State
		change.Delete = append(change.Delete, store.Key(resultKey(run, old)), store.Key(stateKey(run, old)), store.Key(planKey(run, old)))
	}
	if o.failure != "" {
		var failed []string
		if err := store.Read(ctx, s, store.Names(failurePrefix, &failed)); err != nil {
			return err
		}
		change.PutRecent(failurePrefix, failed, failuresKept, run, []byte(o.failure[:min(len(o.failure), maxFailureBytes)]))
	}
	saved, err := s.Write(ctx, change)
	if err == nil && !saved {
		return publish.ErrRunOver
	}
	return err
}

// ReadFailure reads the text of the last error that the area met in a run.
func ReadFailure(ctx context.Context, s store.Store, run string) (string, error) {
	var text []byte
	err := store.Read(ctx, s, store.Bytes(failurePrefix+run, &text))
	if err == nil && text == nil {
		err = fmt.Errorf("a failure in run %q: %w", run, publish.ErrNotFound)
	}
	return strings.ToValidUTF8(string(text), ""), err // It may have been cut short.
}
