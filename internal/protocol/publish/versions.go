package publish

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

const (
	// versionsPerMessage keeps a message small when one side is far behind the other.
	versionsPerMessage = 32
	// versionBytesPerMessage ends a message sooner if the horizon is long. It is a quarter of what a gateway takes.
	versionBytesPerMessage = 4 << 20
	// runsPerRead saves round trips, and bounds the memory that an inquiry can take.
	runsPerRead = 64
)

// nextVersions counts the versions after one and up to another that go in one message.
func nextVersions(after, latest uint64) uint64 {
	return min(max(latest, after)-after, versionsPerMessage)
}

// Base is a version as a later run builds on it. Version 0 has neither flows nor a basis.
type Base struct {
	Version *pb.Version
	Basis   *records.Basis
}

// Areas returns those that took part in the version.
func (b Base) Areas() []string { return b.Basis.GetGrid().GetAreas() }

// LatestBase reads the latest version.
func (l Ledger) LatestBase(ctx context.Context) (Base, error) {
	number, err := l.Latest(ctx)
	if err != nil {
		return Base{}, err
	}
	return l.Base(ctx, number)
}

// Latest reads the latest version's number.
func (l Ledger) Latest(ctx context.Context) (number uint64, err error) {
	err = store.Read(ctx, l.Store, store.Count(latestKey, &number))
	return number, err
}

// noScheduleKey has the last number that repeatsNothing.
const noScheduleKey = "no-schedule-through"

// numbering is how far the numbers have come.
type numbering struct{ latest, noSchedule uint64 }

func (n *numbering) with(others ...store.Query) []store.Query {
	return append(others, store.Count(latestKey, &n.latest), store.Count(noScheduleKey, &n.noSchedule))
}

// published is the latest version as readers are told it: 0 while there is no schedule, even if a restore has used numbers up.
func (n *numbering) published() uint64 {
	if n.latest == n.noSchedule {
		return 0
	}
	return n.latest
}

// LatestPublished is Latest for readers.
func (l Ledger) LatestPublished(ctx context.Context) (uint64, error) {
	var numbers numbering
	err := store.Read(ctx, l.Store, numbers.with()...)
	return numbers.published(), err
}

// Base reads a version that is known to exist.
func (l Ledger) Base(ctx context.Context, number uint64) (Base, error) {
	base := Base{Version: &pb.Version{}}
	err := store.Read(ctx, l.Store, store.One(versionKey(number), &base.Version), store.One(basisKey(number), &base.Basis))
	return base, err
}

// Schedule reads a version, or for 0 the latest.
func (l Ledger) Schedule(ctx context.Context, asked uint64) (*pb.Schedule, error) {
	number := asked
	if number == 0 {
		var err error
		if number, err = l.Latest(ctx); err != nil {
			return nil, err
		}
	}
	var version *pb.Version
	var shadowPriced bool
	if number > 0 {
		if err := store.Read(ctx, l.Store, store.One(versionKey(number), &version), store.Has(shadowPricedKey, &shadowPriced)); err != nil {
			return nil, err
		}
	}
	schedule, err := scheduleOf(asked, number, version)
	if err == nil && shadowPriced {
		var basis *records.Basis
		err = store.Read(ctx, l.Store, store.One(basisKey(number), &basis))
		schedule.ShadowPrices = basis.GetShadowPrices()
	}
	return schedule, err
}

// shadowPricedKey exists once any version has had shadow prices. Until then no reader waits for a version's large basis.
const shadowPricedKey = "shadow-priced"

// scheduleOf presents a version that has been read at the coordinator or in an area. A version is one record that
// never changes, so no reader can see a mix of two. `asked` is its number, or 0 if it was read as the latest.
func scheduleOf(asked, number uint64, version *pb.Version) (*pb.Schedule, error) {
	switch {
	case number == 0, asked == 0 && repeatsNothing(version):
		return &pb.Schedule{}, nil
	case version == nil:
		return nil, fmt.Errorf("version %d: %w", number, ErrNotFound)
	case version.Void, repeatsNothing(version):
		return nil, fmt.Errorf("version %d: %w", number, errVoid)
	}
	return &pb.Schedule{
		Version: number, Flows: WithoutTails(version.Flows), Start: StartOf(version.Key), PeriodMinutes: periodMinutes(version.Key),
		Absent: version.Absent, Held: version.Key.GetHeld(), AbsentAreas: version.Key.GetAbsent(), Unscheduled: Unscheduled(version.Key),
	}, nil
}

// Decisions answers an area's inquiry.
func (l Ledger) Decisions(ctx context.Context, area string, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	// One snapshot says both which runs are over and how many versions they can have made.
	agenda := &pb.Agenda{}
	var service []byte
	if err := store.Read(ctx, l.Store, append(agendaQueries(agenda), store.Bytes(store.ServiceKey, &service))...); err != nil {
		return nil, err
	}
	bases, err := l.nextBases(ctx, inquiry, nextVersions(inquiry.InstalledVersion, agenda.LatestVersion))
	if err != nil {
		return nil, err
	}
	decisions := &pb.Decisions{LatestVersion: agenda.LatestVersion, OpenRuns: agenda.OpenRuns, Service: ServiceToken(string(service))}
	room := versionBytesPerMessage
	for _, base := range bases {
		version := base.partFor(area)
		decisions.Versions = append(decisions.Versions, version)
		if room -= proto.Size(version); room <= 0 {
			break
		}
	}
	if inquiry.WantsWhatIfs {
		if decisions.WhatIfs, err = l.whatIfsOf(ctx, area); err != nil {
			return nil, err
		}
	}
	isOpen := func(id string) bool { return slices.Contains(agenda.OpenRuns, id) }
	decisions.Endings, err = l.endings(ctx, slices.DeleteFunc(slices.Clone(inquiry.Runs), isOpen))
	return decisions, err
}

// nextBases reads up to `count` versions after an inquiry's.
func (l Ledger) nextBases(ctx context.Context, inquiry *pb.Inquiry, count uint64) ([]Base, error) {
	archived, err := l.archivedBases(ctx, inquiry, count)
	if err != nil && len(archived) > 0 {
		return archived, nil // They may be all that is wanted.
	} else if err != nil {
		return nil, err
	}
	bases := make([]Base, count)
	var queries []store.Query
	for i := copy(bases, archived); i < len(bases); i++ {
		number := inquiry.InstalledVersion + uint64(i) + 1
		queries = append(queries, store.One(versionKey(number), &bases[i].Version), store.One(basisKey(number), &bases[i].Basis))
	}
	return bases, store.Read(ctx, l.Store, queries...)
}

// endings needs no archive, which has no what-ifs.
func (l Ledger) endings(ctx context.Context, over []string) (endings []*pb.Decisions_Ending, err error) {
	for ids := range slices.Chunk(over, runsPerRead) {
		outcomes, queries := make([]*records.Run, len(ids)), make([]store.Query, len(ids))
		for i, id := range ids {
			queries[i] = store.One(summaryPrefix+id, &outcomes[i]) // It stays nil for a run that has been pruned.
		}
		if err := store.Read(ctx, unshelved(l.Store), queries...); err != nil {
			return nil, err
		}
		for i, id := range ids {
			endings = append(endings, ending(id, outcomes[i]))
		}
	}
	return endings, nil
}

// News tells an area the outcome of one run, and the version that it has committed, if that is given.
func News(record *records.Run, committed Base, area string) *pb.Decisions {
	news := &pb.Decisions{LatestVersion: record.Run.LatestVersion, Endings: []*pb.Decisions_Ending{ending(record.Run.Id, record)}}
	if committed.Version != nil {
		news.Versions = []*pb.Version{committed.partFor(area)}
	}
	return news
}

func ending(id string, record *records.Run) *pb.Decisions_Ending {
	if record.GetRun().GetOutcome() == pb.Run_OUTCOME_EVALUATED {
		return &pb.Decisions_Ending{Run: id, Evaluated: record.Key}
	}
	return &pb.Decisions_Ending{Run: id}
}
