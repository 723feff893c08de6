package ledger

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// archivedBases reads those of the `count` versions after an inquiry's that are in the archive. If one
// fails, it passes over the rest if the inquiry allows that, or else returns those before it with the error.
func (l Ledger) archivedBases(ctx context.Context, inquiry *pb.Inquiry, count uint64) (bases []publish.Base, err error) {
	var archived uint64
	if _, ok := l.Store.(archive.Archive); ok && count > 0 {
		err = store.Read(ctx, l.Store, store.Count(archive.ArchivedKey, &archived))
	}
	skip := inquiry.Archived == pb.Inquiry_ARCHIVED_SKIP_ALL
	for i := uint64(1); err == nil && i <= count && inquiry.InstalledVersion+i <= archived; i++ {
		var base publish.Base
		if !skip {
			base, err = l.Base(ctx, inquiry.InstalledVersion+i)
			skip = errors.Is(err, archive.ErrUnreadable) && inquiry.Archived == pb.Inquiry_ARCHIVED_SKIP_UNREADABLE
		}
		if skip {
			base, err = publish.Base{Version: &pb.Version{Number: inquiry.InstalledVersion + i, Unread: true}}, nil
		}
		if err == nil {
			bases = append(bases, base)
		}
	}
	return bases, err
}

// runsPerRead saves round trips, and bounds the memory that an inquiry can take.
const runsPerRead = 64

// Decisions answers an area's inquiry.
func (l Ledger) Decisions(ctx context.Context, area string, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	// One snapshot says both which runs are over and how many versions they can have made.
	agenda := &pb.Agenda{}
	var service []byte
	if err := store.Read(ctx, l.Store, append(agendaQueries(agenda), store.Bytes(store.ServiceKey, &service))...); err != nil {
		return nil, err
	}
	bases, err := l.nextBases(ctx, inquiry, publish.NextVersions(inquiry.InstalledVersion, agenda.LatestVersion))
	if err != nil {
		return nil, err
	}
	decisions := &pb.Decisions{LatestVersion: agenda.LatestVersion, OpenRuns: agenda.OpenRuns, Service: publish.ServiceToken(string(service))}
	room := publish.VersionBytesPerMessage
	for _, base := range bases {
		version := base.PartFor(area)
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
func (l Ledger) nextBases(ctx context.Context, inquiry *pb.Inquiry, count uint64) ([]publish.Base, error) {
	archived, err := l.archivedBases(ctx, inquiry, count)
	if err != nil && len(archived) > 0 {
		return archived, nil // They may be all that is wanted.
	} else if err != nil {
		return nil, err
	}
	bases := make([]publish.Base, count)
	var queries []store.Query
	for i := copy(bases, archived); i < len(bases); i++ {
		number := inquiry.InstalledVersion + uint64(i) + 1
		queries = append(queries, store.One(publish.VersionKey(number), &bases[i].Version), store.One(publish.BasisKey(number), &bases[i].Basis))
	}
	return bases, store.Read(ctx, l.Store, queries...)
}

// endings needs no archive, which has no what-ifs.
func (l Ledger) endings(ctx context.Context, over []string) (endings []*pb.Decisions_Ending, err error) {
	for ids := range slices.Chunk(over, runsPerRead) {
		outcomes, queries := make([]*records.Run, len(ids)), make([]store.Query, len(ids))
		for i, id := range ids {
			queries[i] = store.One(publish.SummaryPrefix+id, &outcomes[i]) // It stays nil for a run that has been pruned.
		}
		if err := store.Read(ctx, archive.Unshelved(l.Store), queries...); err != nil {
			return nil, err
		}
		for i, id := range ids {
			endings = append(endings, ending(id, outcomes[i]))
		}
	}
	return endings, nil
}

// News tells an area the outcome of one run, and the version that it has committed, if that is given.
func News(record *records.Run, committed publish.Base, area string) *pb.Decisions {
	news := &pb.Decisions{LatestVersion: record.Run.LatestVersion, Endings: []*pb.Decisions_Ending{ending(record.Run.Id, record)}}
	if committed.Version != nil {
		news.Versions = []*pb.Version{committed.PartFor(area)}
	}
	return news
}

func ending(id string, record *records.Run) *pb.Decisions_Ending {
	if record.GetRun().GetOutcome() == pb.Run_OUTCOME_EVALUATED {
		return &pb.Decisions_Ending{Run: id, Evaluated: record.Key}
	}
	return &pb.Decisions_Ending{Run: id}
}
