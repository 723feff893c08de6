// Package participant is an area's side of package publish. It prepares plans here, and installs versions in install.go.
package participant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// An area's keys, besides VersionKey.
const (
	// MemberKey exists if the area took part in the last version that it installed, and with this store. Every
	// later one then needs its plan.
	MemberKey = "member"
	// founderKey says the same before the first version: see JoinAs. It counts only while there is
	// no founderInDoubtKey, which says that a restore may have made the coordinator forget its first run.
	founderKey, founderInDoubtKey = "founder", "shaken"
	// JoinedPrefix has the runs whose outcome the area has yet to hear.
	JoinedPrefix = "joined/"
	// leftPrefix has the last runs whose outcome it has heard.
	leftPrefix = "left/"
	// whatIfPrefix has the plans of evaluated what-ifs.
	whatIfPrefix = "what-if/"
)

// Scratch is the prefix of the keys that an area deletes when it hears that a run is over.
func Scratch(run string) string { return "scratch/" + run + "/" }

// Join is the change with which an area starts to take part in a run. It fails if the area has
// already left the run: an order can arrive after the outcome.
func Join(run string) store.Change {
	return store.Change{If: []store.Condition{store.Absent(leftPrefix + run)}, Put: []store.Entry{{Key: JoinedPrefix + run}}}
}

// JoinAs is Join for an area that has been given a brief. If no version exists yet, that makes it a
// member: until there is one, every run has the areas of the first.
func JoinAs(brief *pb.Brief) store.Change {
	change := Join(brief.Run)
	if brief.BaseVersion == 0 {
		change.Put = append(change.Put, store.Entry{Key: founderKey})
	}
	return change
}

// Joined must be a condition of each later write for a run, or a late one would never be deleted.
func Joined(run string) store.Condition { return store.Exists(JoinedPrefix + run) }

// lastVoteKey has the key of the plan that was last prepared for a run. A write can depend on it, and not on a prefix.
func lastVoteKey(run string) string { return Scratch(run) + "last-vote" }

// candidateKey is PreparedKey for a what-if, which can leave no doubt about the latest version.
func candidateKey(key *pb.PlanKey) string { return Scratch(key.Run) + publish.PreparedKey(key) }

// Area is a participant's side: its prepared plans and its installed versions.
type Area struct {
	Name  string
	Store store.Store
	// Inquire asks the coordinator for Ledger.Decisions.
	Inquire func(context.Context, *pb.Inquiry) (*pb.Decisions, error)
	// Poll, if it is set, returns nil once a majority of the coordinator's replicas has given a reply that agrees.
	// It shows the replies one at a time.
	Poll func(ctx context.Context, inquiry *pb.Inquiry, agrees func(*pb.Decisions) bool) error
	// Unconfirmed, if it is set, is called whenever the area cannot catch up for want of that majority.
	Unconfirmed func()
	// Doubt is set in a gateway of one replica.
	Doubt *Doubt
	// MayBeExpelled, if it is set, keeps a member from answering alone. Just after a start it may wait to find out.
	MayBeExpelled func(context.Context) bool
}

// Prepare stores a plan, and those of a standing vote unless `offer` is nil. Once it has returned nil, only the run's
// outcome or a new version can remove them. A repeat changes nothing, even with another offer: see VoteGiven.
// An area that could adopt a plan gives the turn in which it has checked this one's past.
func (a Area) Prepare(ctx context.Context, brief *pb.Brief, order *pb.Prepare, planGzip []byte, offer *records.StandingPlan, turn ...Turn) error {
	key, base := publish.PreparedKey(order.Key), order.Key.BaseVersion
	conditions := []store.Condition{Joined(brief.Run)}
	if brief.WhatIf {
		key = candidateKey(order.Key)
	} else {
		if err := a.readyToVote(ctx, base); err != nil {
			return err
		}
		// The next version replaces the standing plans, which a missed one may still need.
		conditions = append(conditions, store.CounterAt(publish.InstalledKey, base), store.Absent(publish.Numbered(publish.MissedPrefix, base)))
	}
	holding := &pb.Holding{Version: &pb.Version{Key: order.Key, Flows: order.Flows, Salts: order.Salts}, Ties: brief.Ties}
	holding.Version.StandingThrough = offer.GetVote().GetLastVersion()
	vote := store.Entry{Key: lastVoteKey(brief.Run), Value: []byte(key)}
	entries := []store.Entry{store.Record(key, &records.Prepared{Holding: holding, PlanGzip: planGzip}), store.Record(briefKey(order.Key), brief), vote}
	if offer != nil {
		entries = append(entries, store.Record(offerKey(order.Key), offer))
	}
	change := store.Change{If: append(conditions, store.Absent(key)), Put: entries}
	for _, t := range turn {
		t.Take(&change)
	}
	stored, err := a.Store.Write(ctx, change)
	if err != nil || stored {
		return err
	}
	var joined bool
	switch err := store.Read(ctx, a.Store, store.Has(key, &stored), store.Has(JoinedPrefix+brief.Run, &joined)); {
	case err != nil || stored:
		return err
	case joined:
		return publish.ErrBaseMoved
	}
	return publish.ErrRunOver
}

// readyToVote brings the area up to the version that a vote follows.
func (a Area) readyToVote(ctx context.Context, base uint64) error {
	s, err := a.position(ctx)
	if err == nil && s.installed < base {
		if err = a.reach(ctx, base); err == nil {
			s, err = a.position(ctx)
		}
	}
	if err == nil {
		a.askWhetherStaying(ctx, s)
	}
	return err
}

// position is a snapshot of what an area knows and does not know.
type position struct {
	installed uint64
	prepared  []string
	joined    []string
	restored  bool
	member    bool
	// nextVoid is the value of NextVoidKey, or 0.
	nextVoid uint64
	// consent is the value of LeavingKey, or 0.
	consent uint64
	// standing is the vote that the installed version lists, or nil.
	standing *pb.StandingVote
	// service is the one that the area has last heard from. It is bound to it once it has a version with its certificate.
	service string
	bound   bool
}

func (s position) leaving() bool { return s.consent != 0 }

func (s position) isForeign(service string) bool {
	return s.bound && service != "" && service != s.service
}

func (a Area) position(ctx context.Context) (s position, err error) {
	var founder, founderInDoubt bool
	var heard, service []byte
	err = store.Read(ctx, a.Store,
		store.Count(publish.InstalledKey, &s.installed), store.Has(store.RestoredKey, &s.restored),
		store.Has(MemberKey, &s.member), store.Has(founderKey, &founder), store.Has(founderInDoubtKey, &founderInDoubt), store.Count(LeavingKey, &s.consent),
		store.Names(publish.PreparedPrefix, &s.prepared), store.Names(JoinedPrefix, &s.joined), store.One(StandingVoteKey, &s.standing),
		store.Bytes(store.HeardServiceKey, &heard), store.Bytes(store.ServiceKey, &service), store.Count(publish.NextVoidKey, &s.nextVoid))
	s.service, s.bound = cmp.Or(string(service), string(heard)), service != nil
	s.member = (s.member || s.installed == 0 && founder && !founderInDoubt) && !s.leaving()
	return s, err
}

// Installed returns how many versions the area has.
func (a Area) Installed(ctx context.Context) (installed uint64, err error) {
	err = store.Read(ctx, a.Store, store.Count(publish.InstalledKey, &installed))
	return installed, err
}

// Schedule reads the flows on the area's own ties in a version, or for 0 in the latest.
func (a Area) Schedule(ctx context.Context, asked uint64) (*pb.Schedule, error) {
	number, err := a.resolve(ctx, asked)
	if err != nil {
		return nil, err
	}
	var version *pb.Version
	if number > 0 {
		if version, err = a.Version(ctx, number); err != nil {
			return nil, err
		}
	}
	return publish.ScheduleOf(asked, number, version)
}

// Plan reads the area's plan for a version, or for 0 the latest, and gives the version's number.
func (a Area) Plan(ctx context.Context, number uint64) (uint64, []byte, error) {
	number, err := a.resolve(ctx, number)
	if err != nil {
		return 0, nil, err
	}
	var plan *records.Prepared
	var awaited bool
	err = store.Read(ctx, a.Store, store.One(publish.StoredPlanKey(number), &plan), store.Has(publish.Numbered(publish.MissedPrefix, number), &awaited))
	if awaited {
		return 0, nil, fmt.Errorf("the plan for version %d: %w", number, ErrPlanAwaited)
	} else if err == nil && plan == nil {
		plan, err = a.planPassedOver(ctx, number)
	}
	if err != nil {
		return 0, nil, err
	}
	if plan == nil {
		return 0, nil, fmt.Errorf("the plan for version %d: %w", number, publish.ErrNotFound)
	}
	return number, plan.PlanGzip, nil
}

// resolve turns 0 into the latest version, and installs any other version if it exists.
func (a Area) resolve(ctx context.Context, number uint64) (uint64, error) {
	if number == 0 {
		return a.Latest(ctx)
	}
	installed, err := a.Installed(ctx)
	if err == nil && installed < number {
		_, err = a.Latest(ctx)
	}
	if errors.Is(err, ErrUnconfirmed) { // What is found by its number is true on any disk.
		if installed, unread := a.Installed(ctx); unread != nil || installed >= number {
			err = unread
		}
	}
	return number, err
}

// reach installs the versions up to a number, as far as one replica of the coordinator gives them.
func (a Area) reach(ctx context.Context, number uint64) error {
	installed, err := a.Installed(ctx)
	if err != nil || installed >= number {
		return err
	}
	s, alone, err := a.answersAlone(ctx)
	if err == nil && !alone {
		_, err = a.catchUp(ctx, s)
	}
	return err
}

// WhatIfPlan reads the area's plan for an evaluated what-if.
func (a Area) WhatIfPlan(ctx context.Context, run string) ([]byte, error) {
	s, err := a.position(ctx)
	var decisions *pb.Decisions
	if err == nil && slices.Contains(s.joined, run) {
		decisions, err = a.catchUp(ctx, s)
	}
	if err != nil {
		return nil, err
	}
	var plan []byte
	var joined bool
	if err = store.Read(ctx, a.Store, store.Bytes(whatIfPrefix+run, &plan), store.Has(JoinedPrefix+run, &joined)); err != nil || plan != nil {
		return plan, err
	}
	if joined && slices.ContainsFunc(decisions.GetEndings(), func(ending *pb.Decisions_Ending) bool { return ending.Run == run }) {
		return nil, fmt.Errorf("no majority of the coordinator's replicas has confirmed how run %q ended", run)
	}
	return nil, fmt.Errorf("a what-if plan for run %q: %w", run, publish.ErrNotFound)
}

// ErrPlanAwaited means that a missed version has yet to get its plan.
var ErrPlanAwaited = errors.New("the area missed that version, and has yet to store its plan")

// AsInstalled reads a version without asking the coordinator for one that is unread.
func (a Area) AsInstalled(ctx context.Context, number uint64) (version *pb.Version, err error) {
	if err = store.Read(ctx, a.Store, store.One(publish.VersionKey(number), &version)); err == nil && version == nil {
		err = publish.ErrNotFound
	}
	return version, err
}

// StoredPlan reads an installed version's plan.
func StoredPlan(number uint64, into **records.Prepared) store.Query {
	return store.One(publish.StoredPlanKey(number), into)
}

// CountKey implements archive.Versions.
func (Area) CountKey() string { return publish.InstalledKey }

// Reader implements archive.Versions.
func (a Area) Reader() store.Store { return a.Store }
