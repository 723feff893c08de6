package participant

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

const (
	// RunsKept is how many finished runs an area remembers, and how many what-if plans.
	RunsKept = 200
	// MaxRunsPerInquiry bounds the work that one inquiry makes for the coordinator.
	MaxRunsPerInquiry = 1000
	// mostInquiryBytes keeps an inquiry below the size that the coordinator takes, however long the runs' names are.
	mostInquiryBytes = 48 << 10
)

// Follow catches up with the coordinator if its agenda shows a decision that the area has missed.
// An agenda that is behind may only be old, so that too is put to the ledger.
func (a Area) Follow(ctx context.Context, agenda *pb.Agenda) error {
	s, err := a.position(ctx)
	if err == nil && s.restored {
		return a.reconcile(ctx, s)
	}
	over := func(run string) bool { return !slices.Contains(agenda.OpenRuns, run) }
	newService := agenda.Service != nil && publish.ServiceName(agenda.Service) != s.service
	if err == nil && (newService || s.installed != agenda.LatestVersion || slices.ContainsFunc(s.joined, over) || a.Doubt.MayEnd(agenda.OpenRuns)) {
		var decisions *pb.Decisions
		if decisions, err = a.catchUp(ctx, s); err == nil && a.Doubt.MayEnd(decisions.OpenRuns) {
			ctx, cancel := context.WithTimeout(ctx, doubtfulPatience)
			defer cancel()
			_, _ = a.confirmPresent(ctx, decisions) // Runs need no majority, and a read would ask again.
		}
	}
	return err
}

// SharesHistory reports whether the coordinator can show the area's latest version. To have reached
// the same number is not enough, since a coordinator that was founded anew counts from 1 again.
func (a Area) SharesHistory(ctx context.Context) bool {
	var installed uint64
	var own *pb.Version
	if store.Read(ctx, a.Store, store.Count(publish.InstalledKey, &installed)) != nil ||
		store.Read(ctx, a.Store, store.One(publish.VersionKey(installed), &own)) != nil || own == nil {
		return false
	}
	decisions, err := a.Inquire(ctx, &pb.Inquiry{InstalledVersion: installed - 1})
	return err == nil && len(decisions.Versions) > 0 && proto.Equal(decisions.Versions[0].Key, own.Key)
}

// catchUp installs every version that was committed before the call, if the replies are true, and returns the last reply.
func (a Area) catchUp(ctx context.Context, s position) (*pb.Decisions, error) {
	inquiry := &pb.Inquiry{InstalledVersion: s.installed, Runs: fitInquiry(s.joined), Leaving: s.consent == consenting}
	if len(s.prepared) == 0 || s.restored { // Otherwise the next version may have a plan to claim.
		inquiry.Archived = pb.Inquiry_ARCHIVED_SKIP_UNREADABLE
	}
	inquiry.Forgetful, inquiry.Newcomer = !s.leaving() && (!s.member || s.restored || a.Doubt.Stands()), !s.member
	for {
		decisions, err := a.Inquire(ctx, inquiry)
		if err != nil {
			return nil, err
		}
		if decisions.LatestVersion < inquiry.InstalledVersion {
			return nil, fmt.Errorf("%w: it has version %d, and the coordinator %d", publish.ErrAhead, inquiry.InstalledVersion, decisions.LatestVersion)
		}
		if err := a.noteService(ctx, &s, publish.ServiceName(decisions.Service)); err != nil {
			return nil, err
		}
		leaving := decisions.Leaving
		decisions, err = a.noticingLeaving(&leaving).corroborate(ctx, inquiry, decisions)
		if inquiry.Forgetful && leaving {
			if err := a.relearnLeaving(ctx, inquiry); err != nil {
				return nil, err
			}
		}
		if errors.Is(err, errArchivesDiffer) && inquiry.Archived == pb.Inquiry_ARCHIVED_SKIP_UNREADABLE { // Runs must not wait for an archive.
			inquiry = proto.CloneOf(inquiry)
			inquiry.Archived = pb.Inquiry_ARCHIVED_SKIP_ALL
			continue
		} else if err != nil {
			return nil, err
		}
		installed, err := a.Apply(ctx, decisions)
		if err != nil {
			return decisions, err
		}
		if installed >= decisions.LatestVersion {
			return decisions, nil
		}
		if installed == inquiry.InstalledVersion {
			return nil, fmt.Errorf("the coordinator says that it has version %d, but has not given version %d", decisions.LatestVersion, installed+1)
		}
		inquiry = &pb.Inquiry{InstalledVersion: installed, Runs: inquiry.Runs, Archived: pb.Inquiry_ARCHIVED_SKIP_UNREADABLE}
		if slices.ContainsFunc(decisions.Versions, (*pb.Version).GetUnread) { // An archive that hangs takes seconds to fail.
			inquiry.Archived = pb.Inquiry_ARCHIVED_SKIP_ALL
		}
	}
}

// noteService keeps the name of the service that answers, so that the area can tell a restored coordinator whose it is.
func (a Area) noteService(ctx context.Context, s *position, service string) (err error) {
	if s.isForeign(service) {
		return fmt.Errorf("%w: its versions are of service %s, and the coordinator is %s", publish.ErrAhead, s.service, service)
	}
	if service != "" && service != s.service {
		s.service = service
		_, err = a.Store.Write(ctx, store.Change{Put: []store.Entry{{Key: store.HeardServiceKey, Value: []byte(service)}}})
	}
	return err
}

// fitInquiry returns as many of the runs as one inquiry can name.
func fitInquiry(runs []string) (named []string) {
	const framing = 3
	room := mostInquiryBytes
	for _, run := range runs {
		if len(run)+framing <= room && len(named) < MaxRunsPerInquiry {
			named, room = append(named, run), room-len(run)-framing
		}
	}
	return named
}

// Apply acts on decisions, and returns how many versions the area then has. Decisions are facts,
// so any replica may apply them, without an epoch, and as often as it hears them.
func (a Area) Apply(ctx context.Context, decisions *pb.Decisions) (installed uint64, err error) {
	for _, version := range decisions.Versions {
		if err := a.Install(ctx, version, decisions.LatestVersion); err != nil {
			return 0, err
		}
	}
	var prepared []string
	if err := store.Read(ctx, a.Store, store.Count(publish.InstalledKey, &installed), store.Names(publish.PreparedPrefix, &prepared)); err != nil {
		return 0, err
	}
	if installed < decisions.LatestVersion {
		// One of the runs that are over may have committed a plan that is still only prepared here.
		return installed, nil
	}
	confirmed := a.confirmEndings(ctx, decisions.Endings, installed, prepared)
	for _, ending := range decisions.Endings {
		if err := a.leave(ctx, ending, slices.Contains(confirmed, ending.Run)); err != nil {
			return 0, err
		}
	}
	return installed, nil
}

// Install adds a version if it is the next one, and drops every prepared plan in the same write:
// their base has moved, so none of them can commit any more.
func (a Area) Install(ctx context.Context, version *pb.Version, latest uint64) error {
	source := publish.PreparedKey(version.Key)
	if version.Repeats != 0 {
		source = publish.StoredPlanKey(version.Repeats)
	}
	var installed, consent uint64
	var plan, bound []byte
	var restored, hasPlans, repeatsMissed bool
	var vote *pb.StandingVote
	var made PlanSources
	var offer *records.StandingPlan
	err := store.Read(ctx, a.Store, made.briefOf(version.Key), store.Count(publish.InstalledKey, &installed), store.Bytes(source, &plan), store.Count(LeavingKey, &consent),
		store.Has(store.RestoredKey, &restored), store.Bytes(store.ServiceKey, &bound), store.One(offerKey(version.Key), &offer),
		store.One(StandingVoteKey, &vote), HasStandingPlans(&hasPlans), store.Has(publish.Numbered(publish.MissedPrefix, version.Repeats), &repeatsMissed))
	if err != nil || installed+1 != version.Number {
		return err
	}
	service := publish.ServiceName(version.Certificate.GetService())
	if bound != nil && service != "" && service != string(bound) {
		return fmt.Errorf("%w: its versions are of service %s, and version %d is of %s", publish.ErrAhead, bound, version.Number, service)
	}
	// Otherwise an earlier store of the area may have voted, and then agreed to leave.
	ownVote := plan != nil || restored
	if err := made.readFor(ctx, a.Store, version); err != nil {
		return err
	}
	change := store.Change{
		If:     []store.Condition{store.CounterAt(publish.InstalledKey, installed)},
		Put:    []store.Entry{store.Counter(publish.InstalledKey, version.Number), store.Record(publish.VersionKey(version.Number), version)},
		Delete: []store.Span{store.Under(publish.PreparedPrefix), store.Key(UnpublishedPrefix + version.Key.GetRun())},
	}
	abandoned, err := a.abandoningInstalled(ctx, version)
	if err != nil {
		return err
	}
	change.Put = append(change.Put, abandoned...)
	// A restored area may have planned again since its backup, so it cannot tell what it followed.
	stands := hasPlans && !restored && vote != nil && max(version.Number, version.StandingThrough) <= vote.LastVersion
	missed := stands && (publish.WentWithout(version, a.Name) || version.Unread) || repeatsMissed
	if missed {
		change.Put = append(change.Put, store.Entry{Key: publish.Numbered(publish.MissedPrefix, version.Number)})
	}
	switch {
	case publish.ByVote(version) && plan != nil:
		installVote(&change, offer)
	case publish.ByVote(version) && !version.Absent && !missed:
		installForgotten(&change, version, latest)
	case !version.Void && !version.Unread && (version.Absent || !publish.ByVote(version)): // A restore ends every standing vote.
		change.Delete = append(change.Delete, store.Key(StandingVoteKey))
	}
	if plan == nil && !missed && !version.Absent && !version.Void {
		if plan, err = a.ArchivedPlan(ctx, version); err != nil {
			return err
		}
	}
	if bound == nil && service != "" {
		change.Put = append(change.Put, store.Entry{Key: store.ServiceKey, Value: []byte(service)})
	}
	if version.Void { // It is never the latest, so the area must not answer alone until it has the next.
		change.Put, change.Delete = append(change.Put, blank("")), nil
	} else if plan != nil { // Only a restore of this area can have lost it.
		change.Put = append(change.Put, store.Entry{Key: publish.StoredPlanKey(version.Number), Value: plan})
	}
	if version.Absent {
		change.Delete = append(change.Delete, store.Key(MemberKey))
		if consent == consenting {
			change.Put = append(change.Put, store.Counter(LeavingKey, dispensable))
		}
	} else if !version.Void && ownVote {
		change.Put = append(change.Put, store.Entry{Key: MemberKey})
	}
	made.KeepForVersion(&change, version.Number)
	_, err = a.Store.Write(ctx, change)
	return err
}

// leave drops all that the area holds for a run that is over, except an evaluated what-if's plan. Unless the ending
// has been confirmed, it does nothing to a run that has a prepared plan, or that gets one meanwhile. Nor does it drop
// a plan for which the area has voted in a what-if, unless a majority bears the ending out.
func (a Area) leave(ctx context.Context, ending *pb.Decisions_Ending, confirmed bool) error {
	run := ending.Run
	var joined bool
	var left, whatIfs, sourced, prepared, candidates []string
	var lastVote []byte
	var made PlanSources
	var plan *records.Prepared
	queries := []store.Query{store.Has(JoinedPrefix+run, &joined), store.Names(leftPrefix, &left)}
	queries = append(queries, store.Names(publish.PreparedPrefix+run+"/", &prepared), store.Bytes(lastVoteKey(run), &lastVote))
	queries = append(queries, store.Names(Scratch(run)+publish.PreparedPrefix, &candidates))
	if ending.Evaluated != nil {
		queries = append(queries, store.One(candidateKey(ending.Evaluated), &plan), store.Names(whatIfPrefix, &whatIfs))
		queries = append(queries, made.briefOf(ending.Evaluated), store.Names(whatIfSourcesPrefix, &sourced))
	}
	if err := store.Read(ctx, a.Store, queries...); err != nil || !joined || len(prepared) > 0 && !confirmed {
		return err
	}
	if dropsAPlan := len(candidates) > 1 || len(candidates) == 1 && plan == nil; dropsAPlan && !a.confirmsWhatIf(ctx, ending) {
		return nil
	}
	if err := made.readInputs(ctx, a.Store); err != nil {
		return err
	}
	change := store.Change{
		If:     []store.Condition{Joined(run), {Key: lastVoteKey(run), Exists: lastVote != nil, Value: lastVote}},
		Delete: []store.Span{store.Key(JoinedPrefix + run), store.Under(Scratch(run)), store.Under(publish.PreparedPrefix + run + "/")},
	}
	change.PutRecent(leftPrefix, left, RunsKept, run, nil)
	if plan != nil {
		change.PutRecent(whatIfPrefix, whatIfs, RunsKept, run, plan.PlanGzip)
	}
	if record := made.Record(); record != nil {
		change.PutRecent(whatIfSourcesPrefix, sourced, RunsKept, run, record)
	}
	_, err := a.Store.Write(ctx, change)
	return err
}
