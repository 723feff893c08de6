package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/participant"
)

// Package sim has whole stories of restores, and package hostile a fuzzer for them. These tests give one recovery its replies.

// past is a service's true history, from version 1 on.
type past []publish.Base

func (p past) last() *pb.Version {
	if len(p) == 0 {
		return &pb.Version{}
	}
	return p[len(p)-1].Version
}

// then adds a version on each grid.
func (p past) then(secret publish.Secret, grids ...*pb.Grid) past {
	for _, grid := range grids {
		p = append(slices.Clip(p), certified(secret, p.last(), grid))
	}
	return p
}

// memory is what an area has installed.
func (p past) memory(area string) *pb.Recollection {
	memory := &pb.Recollection{InstalledVersion: uint64(len(p)), Service: p.last().Certificate.GetService()}
	for _, base := range p {
		memory.Installed = append(memory.Installed, &pb.Holding{Version: proto.CloneOf(base.PartFor(area))})
	}
	return memory
}

// voted is memory for an area that has yet to hear of the last decision.
func (p past) voted(area string) *pb.Recollection {
	memory, own := p[:len(p)-1].memory(area), p[len(p)-1].PartFor(area)
	memory.Prepared = []*pb.Holding{{Version: &pb.Version{Key: own.Key, Flows: own.Flows, Salts: own.Salts}, Ties: own.Ties}}
	return memory
}

func (p past) memories(areas ...string) Recollections {
	memories := Recollections{}
	for _, area := range areas {
		memories[area] = p.memory(area)
	}
	return memories
}

func forgetful() *pb.Recollection { return &pb.Recollection{Restored: true} }
func newStore() *pb.Recollection  { return &pb.Recollection{Leaving: true} }

// backup is a restored coordinator's store.
type backup struct{ storetest.Memory }

func (p past) backup(t *testing.T) backup {
	b := backup{storetest.Memory{store.RestoredKey: {Key: store.RestoredKey}}}
	b.put(store.Entry{Key: store.IdentityKey, Value: founding}).put(store.Entry{Key: store.ServiceKey, Value: []byte(founding.Service())})
	if len(p) > 0 {
		if err := (ledger.Ledger{Store: b}).Append(t.Context(), ledger.Appending(p...)); err != nil {
			t.Fatal(err)
		}
	}
	return b
}

func (b backup) put(entry store.Entry) backup { b.Memory[entry.Key] = entry; return b }

func (b backup) ordering(orders *records.RestoreOrders) backup {
	return b.put(store.Record(store.RestoreOrdersKey, orders))
}

// recover takes steps until the ledger is reconciled, and returns its versions.
func (b backup) recover(t *testing.T, areas Recollections) (got past, err error) {
	ctx, done := t.Context(), func(context.Context) error { return nil }
	ledger, latest := ledger.Ledger{Store: b}, uint64(0)
	for steps := 0; err == nil; steps++ {
		ledger, _ = ledger.Identified(ctx)
		latest, _ = ledger.Latest(ctx)
		if _, restored := b.Memory[store.RestoredKey]; !restored {
			break
		} else if steps > 10 {
			t.Fatal("the recovery does not end")
		}
		err = Recover(ctx, ledger, latest, after(latest, areas), areas.areas(), clock.Alone(time.Now), done)
	}
	for number := range latest {
		base, _ := ledger.Base(ctx, number+1)
		got = append(got, base)
	}
	return got, err
}

// after cuts whole memories down to the replies to one Recall.
func after(latest uint64, areas Recollections) Recollections {
	replies := Recollections{}
	for area, memory := range areas {
		reply := proto.CloneOf(memory)
		holdings := reply.Installed
		reply.Installed = nil
		for _, holding := range holdings {
			switch number := holding.Version.GetNumber(); {
			case number > latest+publish.VersionsPerMessage:
				reply.Last = holding.Version
			case number > latest:
				reply.Installed = append(reply.Installed, holding)
			case number+2 > min(latest, reply.InstalledVersion):
				reply.Earlier = append(reply.Earlier, publish.Heading(holding.Version))
			}
		}
		replies[area] = reply
	}
	return replies
}

// wantRecovered checks the versions, their ties and their areas. The given numbers must be void instead.
func (b backup) wantRecovered(t *testing.T, areas Recollections, want past, void ...uint64) past {
	t.Helper()
	got, err := b.recover(t, areas)
	if err != nil || len(got) < len(want) || len(got) > len(want) && len(void) == 0 {
		t.Fatalf("got %d versions instead of %d: %v", len(got), len(want), err)
	}
	for i, base := range got {
		if slices.Contains(void, base.Version.Number) != base.Version.Void {
			t.Errorf("version %d is %v", i+1, base.Version)
		} else if !base.Version.Void && i < len(want) && !(proto.Equal(base.Version, want[i].Version) && proto.Equal(base.Basis, want[i].Basis)) {
			t.Errorf("got %v instead of %v", base, want[i])
		}
	}
	return got
}

// wantWait checks that callers are told why.
func (b backup) wantWait(t *testing.T, areas Recollections, kind error, words ...string) {
	t.Helper()
	got, err := b.recover(t, areas)
	_, told := ledger.Ledger{Store: store.Reconciled(b)}.Latest(t.Context())
	if !errors.Is(err, kind) || slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(fmt.Sprint(told), word) }) {
		t.Errorf("it has %d versions, and callers are told: %v", len(got), told)
	}
}

func lastPublished(number uint64) *records.RestoreOrders {
	return &records.RestoreOrders{GiveUpThrough: &number}
}

var two, four = chain("a", "b"), chain("a", "b", "c", "d")

func TestOneEndOfEachTieIsEnough(t *testing.T) {
	p := past{}.then(founding, two, two)
	unread := p[:1].memory("b")
	unread.InstalledVersion, unread.Installed = 2, append(unread.Installed, &pb.Holding{Version: &pb.Version{Number: 2, Unread: true}})
	for name, other := range map[string]*pb.Recollection{
		"has not heard the decision": p.voted("b"),
		"has been restored":          forgetful(),
		"has a new store":            newStore(),
		"has only the number":        unread,
		"denies everything":          {},
	} {
		t.Run(name, func(t *testing.T) { p[:0].backup(t).wantRecovered(t, Recollections{"a": p.memory("a"), "b": other}, p) })
	}
	forgot := &pb.Recollection{InstalledVersion: 1, Prepared: []*pb.Holding{{}}} // That vote may have been a standing one.
	var doubtful []uint64
	for number := range uint64(frozen.VoteLasts) {
		doubtful = append(doubtful, 3+number)
	}
	p[:0].backup(t).wantRecovered(t, Recollections{"a": p.memory("a"), "b": forgot}, p, doubtful...)
}

func TestTheCertificateAndTheTiesMayComeFromDifferentAreas(t *testing.T) {
	p := past{}.then(founding, four, four)
	p[:1].backup(t).wantRecovered(t, Recollections{"a": forgetful(), "b": p.voted("b"), "c": forgetful(), "d": p.voted("d"), "left": p.memory("left")}, p)
}

var lies = map[string]func(*pb.Version){
	"no certificate":            func(v *pb.Version) { v.Certificate = nil },
	"another flow":              func(v *pb.Version) { v.Flows[0].Mw[0]++ },
	"a flow with its digest":    func(v *pb.Version) { v.Flows[0].Mw[0]++; v.Key.Digest, v.Certificate = plainDigest(v.Flows), nil },
	"a tie the other way round": func(v *pb.Version) { v.Ties[0].FromArea, v.Ties[0].ToArea = v.Ties[0].ToArea, v.Ties[0].FromArea },
	"a wider limit":             func(v *pb.Version) { v.Ties[0].LimitMw[0]++ },
	"no ties":                   func(v *pb.Version) { v.Ties = nil },
	"another run":               func(v *pb.Version) { v.Key.Run = "invented" },
	"another run's key":         func(v *pb.Version) { v.Origin.KeyDigestLow++ },
	"a repeat":                  func(v *pb.Version) { v.Repeats = 1 },
	"a void":                    func(v *pb.Version) { v.Void = true },
	"an unsigned void":          func(v *pb.Version) { *v = pb.Version{Number: v.Number, Void: true} },
	"no schedule":               func(v *pb.Version) { *v = pb.Version{Number: v.Number} },
	"only a number":             func(v *pb.Version) { *v = pb.Version{Number: v.Number, Unread: true} },
	"a key of its own":          func(v *pb.Version) { v.Origin.DecidedUnixMs++; publish.Secret("a's").Sign(v, v.Certificate) },
}

func TestAFalseAccountDoesNotHoldUpWhatVerifies(t *testing.T) {
	p := past{}.then(founding, two, two)
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			areas := p.memories("a", "b")
			lie(areas["a"].Installed[1].Version)
			p[:0].backup(t).wantRecovered(t, areas, p)
		})
	}
}

func TestTheOnlyWitnessCannotForgeAVersion(t *testing.T) {
	for _, p := range []past{past{}.then(founding, two), past{}.then(founding, two, two), uncertified(two).then(founding, two)} {
		for name, lie := range lies {
			for _, other := range []*pb.Recollection{forgetful(), newStore()} {
				t.Run(fmt.Sprint(name, " in version ", len(p)), func(t *testing.T) {
					memory := p.memory("a")
					lie(memory.Installed[len(p)-1].Version)
					p[:len(p)-1].backup(t).wantWait(t, Recollections{"a": memory, "b": other}, publish.ErrNeedsPerson, "--give-up")
				})
			}
		}
	}
}

func TestAllTheAreasTogetherCannotInventAVersion(t *testing.T) {
	p := past{}.then(founding, two)
	for _, invented := range []past{p.then(publish.Secret("theirs"), two), append(p[:1:1], uncertified(two, two)[1])} {
		p.backup(t).wantWait(t, invented.memories("a", "b"), publish.ErrNeedsPerson, "version 2 of a and b")
	}
}

// Every area has voted, and the run was refused just before the coordinator was lost.
func TestOneAreaCannotHaveARefusedRunCommitted(t *testing.T) {
	p := past{}.then(founding, two, two)
	for _, lie := range []string{"no certificate", "a repeat", "a key of its own"} {
		memory := p.memory("a")
		lies[lie](memory.Installed[1].Version)
		p[:1].backup(t).wantWait(t, Recollections{"a": memory, "b": p.voted("b")}, publish.ErrNeedsPerson, "version 2 of a.")
	}
}

func TestANumberInDoubtIsNeverUsedThoughASecondRestoreFollows(t *testing.T) {
	p := past{}.then(founding, two, two)
	got := p[:1].backup(t).wantRecovered(t, Recollections{"a": p.voted("a"), "b": forgetful()}, p[:1], 2)
	if len(got) != 3 || got[2].Version.Repeats != 1 || !publish.SameFlows(got[2].Version.Flows, p[0].Version.Flows) {
		t.Fatalf("got %v", got)
	}
	for heard, void := range map[int][]uint64{1: {2}, 2: {2, 3}, 3: {2}} {
		areas := Recollections{"a": p.voted("a"), "b": got[:heard].memory("b")}
		areas["b"].Restored = true
		if again := p[:1].backup(t).wantRecovered(t, areas, got, void...); again.last().Repeats != 1 {
			t.Errorf("after an area has heard of %d, the latest is %v", heard, again.last())
		}
	}
	next := got.then(founding, two)
	p[:0].backup(t).wantRecovered(t, next.memories("a", "b"), next, 2)
}

// Areas c and d share a tie. A disk that is switched off may still have it.
func TestATieWhoseEndsAreBothLostIsGivenUpOnlyByAPerson(t *testing.T) {
	p := past{}.then(founding, four, four)
	for name, ends := range map[string]Recollections{
		"new stores":                 {"c": newStore(), "d": newStore()},
		"a new store and a backup":   {"c": forgetful(), "d": newStore()},
		"not admitted":               {},
		"a backup, and not admitted": {"c": forgetful()},
	} {
		t.Run(name, func(t *testing.T) {
			ends["a"], ends["b"] = p.memory("a"), p.memory("b")
			waiting := p[:1].backup(t)
			waiting.wantWait(t, ends, publish.ErrNeedsPerson, "d may have them", "--give-up 2")
			waiting.wantRecovered(t, p.memories("a", "b", "d"), p)

			got := p[:1].backup(t).ordering(lastPublished(2)).wantRecovered(t, ends, p, 2, 3)
			if last := got.last(); last.Number != 4 || last.Repeats != 1 {
				t.Errorf("the latest is %v", last)
			}
		})
	}
}

func TestAVersionThatOneRestoreMadeVoidIsVoidInTheNextUnlessItIsWholeAgain(t *testing.T) {
	p := past{}.then(founding, four, four)
	areas := Recollections{"a": p.memory("a"), "b": p.memory("b"), "c": forgetful(), "d": forgetful()}
	first := p[:1].backup(t).wantRecovered(t, areas, p, 2, 3)
	kept := slices.Concat(p, first[2:])
	areas = Recollections{"a": kept.memory("a"), "b": kept.memory("b"), "c": first.memory("c"), "d": first.memory("d")}
	p[:1].backup(t).wantRecovered(t, areas, first, 2, 3)
	areas["d"] = kept.memory("d")
	p[:1].backup(t).wantRecovered(t, areas, kept, 3)
}

func TestARestoreGoesOnWithoutTheEndsOfATieThatHaveLeft(t *testing.T) {
	for name, p := range map[string]past{
		"founders":                     past{}.then(founding, four, four, two),
		"they joined after the backup": past{}.then(founding, two, four, two),
	} {
		t.Run(name, func(t *testing.T) {
			if got := p[:1].backup(t).wantRecovered(t, p.memories("a", "b"), p, 2); len(got) != 3 {
				t.Errorf("the latest is %v", got.last())
			}
			p[:1].backup(t).wantRecovered(t, p.memories("a", "b", "c"), p)
		})
	}
}

// The trust file is as old as the backup. The later version has a tie between them too, or has none.
func TestAVersionIsNotGivenUpForAreasThatHaveJoinedSinceTheBackup(t *testing.T) {
	untied := chain("a", "b")
	untied.Areas = four.Areas
	for _, p := range []past{past{}.then(founding, two, four), past{}.then(founding, two, four, four), past{}.then(founding, two, four, untied)} {
		waiting := p[:1].backup(t)
		waiting.wantWait(t, p.memories("a", "b"), publish.ErrNeedsPerson, "joined since the backup")
		waiting.wantRecovered(t, p.memories("a", "b", "c", "d"), p)
	}
}

func TestTheKeyOfAVersionThatIsGivenUpDoesNotPublishAgain(t *testing.T) {
	p := past{}.then(founding, four)
	p[0].Version.Origin = publish.OriginOfKey("the day-ahead run")
	founding.Sign(p[0].Version, p[0].Version.Certificate)
	p = p.then(founding, two)
	restored := p[:0].backup(t)
	restored.wantRecovered(t, p.memories("a", "b"), p, 1)
	run, err := ledger.Ledger{Store: restored}.Submitted(t.Context(), &pb.SubmitRunRequest{Key: "the day-ahead run"})
	if err != nil || run.Version != 1 || len(run.Flows) > 0 {
		t.Errorf("the key gives %v: %v", run, err)
	}
}

// The trust file is older than their return, which is more than one message away.
func TestAVersionIsNotGivenUpForAreasThatLeftAndReturned(t *testing.T) {
	p := past{}.then(founding, four, four).then(founding, slices.Repeat([]*pb.Grid{two}, publish.VersionsPerMessage)...).then(founding, four)
	waiting := p[:1].backup(t)
	waiting.wantWait(t, p.memories("a", "b"), publish.ErrNeedsPerson, "c or d may have them")
	waiting.wantRecovered(t, p.memories("a", "b", "c", "d"), p)
}

func TestVersionsThatAreTooLargeForOneMessageTakeSeveral(t *testing.T) {
	wide := chain("a", "b")
	wide.Periods = publish.VersionBytesPerMessage / 8 / 2
	p, area := past{}.then(founding, slices.Repeat([]*pb.Grid{wide}, 5)...), participant.Area{Store: storetest.Memory{}}
	for _, base := range p {
		if err := area.Install(t.Context(), base.PartFor("a"), 0); err != nil {
			t.Fatal(err)
		}
	}
	restored := p[:0].backup(t).ordering(lastPublished(5))
	ledger, _ := ledger.Ledger{Store: restored}.Identified(t.Context())
	for _, latest := range []uint64{0, 2, 4} {
		memory, err := area.Recall(t.Context(), latest)
		if err == nil {
			err = Recover(t.Context(), ledger, latest, Recollections{"a": memory}, nil, clock.Alone(time.Now), func(context.Context) error { return nil })
		}
		if err != nil || len(memory.Installed) > 2 {
			t.Fatalf("after version %d it recalls %d: %v", latest, len(memory.GetInstalled()), err)
		}
	}
	restored.wantRecovered(t, nil, p)
}

func TestAnAreaThatHoldsATieBackDoesNotVoidAVersion(t *testing.T) {
	p := past{}.then(founding, chain("a", "b", "c"))
	areas := Recollections{"a": p.memory("a"), "b": p.memory("b"), "c": forgetful()}
	own := areas["b"].Installed[0].Version
	own.Flows = own.Flows[:1]
	p[:0].backup(t).wantWait(t, areas, publish.ErrNeedsPerson, "false account")
}

func TestAVersionThatTheAreasHaveOnlyUnreadIsVoidIfALaterOneVerifies(t *testing.T) {
	p := past{}.then(founding, two, two)
	areas := p.memories("a", "b")
	for _, memory := range areas {
		lies["only a number"](memory.Installed[0].Version)
	}
	p[:0].backup(t).wantRecovered(t, areas, p, 1)
}

func TestAVersionMustFollowTheBackupsLatest(t *testing.T) {
	p, other := past{}.then(founding, two, two), past{}.then(founding, four)
	areas := p.memories("a", "b")
	for _, memory := range areas {
		memory.Installed = memory.Installed[1:]
	}
	other.backup(t).wantWait(t, areas, publish.ErrOtherHistory, "does not follow")
}

func TestAnAreaCannotHaveAnAcknowledgedVersionWithdrawn(t *testing.T) {
	p := past{}.then(founding, two, two)
	areas := Recollections{"a": p[:1].memory("a"), "b": forgetful()}
	p.backup(t).wantWait(t, areas, publish.ErrOtherHistory, "no area has its version 2")
	p.backup(t).put(store.Counter(ledger.UnheardKey, 2)).wantRecovered(t, areas, p[:1])
}

func TestABackupOfAnotherFoundingNeedsAPersonsWord(t *testing.T) {
	p, refounded := past{}.then(founding, two), &records.RestoreOrders{Refounded: true}
	other := publish.Secret("another founding")
	blank := Recollections{"a": newStore(), "b": newStore()}
	blank["a"].Service = publish.ServiceToken(other.Service())
	for _, had := range []past{p[:0], p} {
		had.backup(t).wantWait(t, blank, publish.ErrOtherHistory, "--refounded")
		had.backup(t).ordering(&records.RestoreOrders{Refounded: true, GiveUpThrough: new(uint64(len(had)))}).wantRecovered(t, blank, had)
	}

	anew := func() backup {
		return p[:0].backup(t).put(store.Entry{Key: store.IdentityKey, Value: other}).put(store.Entry{Key: store.ServiceKey, Value: []byte(other.Service())})
	}
	anew().wantWait(t, p.memories("a", "b"), publish.ErrOtherHistory, "--refounded")
	adopting := anew().ordering(refounded)
	if adopting.wantRecovered(t, p.memories("a", "b"), p); string(adopting.Memory[store.ServiceKey].Value) != founding.Service() {
		t.Error("the service has another identity")
	}
	withVersions := p.backup(t).put(store.Entry{Key: store.ServiceKey, Value: []byte(other.Service())})
	withVersions.ordering(refounded).wantWait(t, p.memories("a", "b"), publish.ErrOtherHistory, "has versions of service")
}

// Area b has been given a backup of the same trial, or has a new store that heard of a mistaken founding.
func TestAnAreaWithoutVersionsDoesNotVouchForAnotherFounding(t *testing.T) {
	p, other := past{}.then(founding, two), publish.Secret("another founding")
	for _, b := range []*pb.Recollection{forgetful(), newStore()} {
		b.Service = publish.ServiceToken(other.Service())
		wrong := p[:0].backup(t).put(store.Entry{Key: store.IdentityKey, Value: other}).put(store.Entry{Key: store.ServiceKey, Value: []byte(other.Service())})
		wrong.wantWait(t, Recollections{"a": p.memory("a"), "b": b}, publish.ErrOtherHistory, "--refounded")
		p[:0].backup(t).wantRecovered(t, Recollections{"a": p.memory("a"), "b": b}, p)
	}
}

// A second restore might not give the same numbers up.
func TestARepeatIsUnheardUntilAnAreaHasInstalledIt(t *testing.T) {
	p := past{}.then(founding, two, two)
	restored := p[:1].backup(t)
	restored.wantRecovered(t, Recollections{"a": p.voted("a"), "b": p.voted("b")}, p[:1], 2)
	if unheard, err := (ledger.Ledger{Store: restored}).Unheard(t.Context()); unheard != 3 {
		t.Errorf("got %d: %v", unheard, err)
	}
}

// hangingShelf counts the reads that time out.
type hangingShelf struct {
	archive.Shelf
	reads *int
}

func (s hangingShelf) Get(string) (archive.File, error) {
	*s.reads++
	return archive.File{}, archive.ErrShelfHangs
}

// A second such read would outlast the step, and the next step would begin with the same two.
func TestARestoreWaitsOnlyOnceForAnArchiveThatHangs(t *testing.T) {
	p, reads := past{}.then(founding, two, two, two, two), 0
	restored := p[:2].backup(t).put(store.Counter(archive.ArchivedKey, 1))
	delete(restored.Memory, publish.VersionKey(1))
	ledger, _ := ledger.Ledger{Store: archive.Archive{Store: restored, Shelf: hangingShelf{reads: &reads}}}.Identified(t.Context())
	err := Recover(t.Context(), ledger, 2, after(2, p.memories("a", "b")), nil, clock.Alone(time.Now), func(context.Context) error { return nil })
	if latest, _ := ledger.Latest(t.Context()); err != nil || latest != 4 || reads != 1 {
		t.Errorf("it has version %d after %d such reads: %v", latest, reads, err)
	}
}
