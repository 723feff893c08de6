package method

import (
	"math"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// TakeTrace returns a line for each round that has ended since it was last called, as a solver's
// iteration log has them. A line is made only of what has crossed the border. It lacks its time.
func (r *Run) TakeTrace() []*pb.Progress_Sample {
	trace := r.trace
	r.trace = nil
	return trace
}

// KindOf names a task's kind as border.proto does.
func KindOf(task *pb.Task) string {
	message := task.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind")); field != nil {
		return string(field.Name())
	}
	return ""
}

// beginRound numbers a new round, and notes what is known of it at its start.
func (b *branch) beginRound(task *pb.Task) {
	b.endRound()
	b.Round++
	b.run.Round = max(b.run.Round, b.Round)
	var net, split []float64
	for _, a := range b.Market.Areas {
		net, split = append(net, a.Penalty.Net...), append(split, a.Penalty.Split...)
	}
	b.Tracing = &pb.Progress_Sample{
		Round: b.Round, Branch: b.Number, Stage: public(b.Stage), Task: KindOf(task),
		NetWeight: single(median(net)), TieWeight: single(median(split)),
	}
}

// endRound completes the latest round's line. The residuals are worked out here, once a round: to do
// so after every answer would make a round's cost grow with areas × ties.
func (b *branch) endRound() {
	line, m := b.Tracing, b.Market
	if line == nil {
		return
	}
	mismatchMW := m.mismatchMW()
	line.MismatchMw = single(mismatchMW)
	if m.TypicalPrice != 0 {
		line.PrimalResidual, line.DualResidual = single(m.primalResidual()), single(m.dualResidual())
	}
	if line.Task == "bound" && is[*pricing](b.Stage) {
		line.GapBound = proto.Float32(single(m.optimalityResidual()))
	} else if b.run.Best != nil {
		line.GapBound = proto.Float32(single(b.run.Best.provenGap()))
	}
	if b == b.run.Branches[0] {
		b.run.MismatchMW = mismatchMW
	}
	b.run.trace, b.Tracing = append(b.run.trace, line), nil
}

// single keeps a dishonest area's huge numbers finite.
func single(value float64) float32 { return float32(min(value, math.MaxFloat32)) }
