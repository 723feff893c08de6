package recovery

import (
	"slices"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// uncertified is a history from before protocol 5.
func uncertified(grids ...*pb.Grid) past {
	p := past{}.then(founding, grids...)
	for _, base := range p {
		base.Version.Key.Digest, base.Version.Salts, base.Version.Certificate = plainDigest(base.Version.Flows), nil, nil
	}
	return p
}

// old makes it a backup from before protocol 5. If it had no secret, the restored group has drawn another.
func (b backup) old(secret publish.Secret) backup {
	delete(b.Memory, store.ServiceKey)
	return b.put(store.Entry{Key: store.IdentityKey, Value: secret})
}

var drawnAtTheRestore = publish.Secret("drawn at the restore")

func TestAnOldBackupRecoversTheVersionsOnBothSidesOfTheUpgrade(t *testing.T) {
	p := uncertified(two, two).then(founding, two, two)
	for _, secret := range []publish.Secret{founding, drawnAtTheRestore} {
		for has := range 3 {
			restored := p[:has].backup(t).old(secret)
			if has == 0 && !slices.Equal(secret, founding) { // Nothing tells it from a trial's.
				restored.wantWait(t, p.memories("a", "b"), publish.ErrOtherHistory, "--refounded")
				restored.ordering(&records.RestoreOrders{Refounded: true})
			}
			if restored.wantRecovered(t, p.memories("a", "b"), p); string(restored.Memory[store.ServiceKey].Value) != founding.Service() {
				t.Errorf("the backup of version %d continues another service", has)
			}
		}
	}
}

func TestAnOldBackupDoesNotTakeOneAreasWord(t *testing.T) {
	for name, p := range map[string]past{
		"without a certificate": uncertified(two, two),
		"with any key":          uncertified(two).then(publish.Secret("a's"), two),
	} {
		for _, other := range []*pb.Recollection{forgetful(), newStore(), p[:1].memory("b")} {
			t.Run(name, func(t *testing.T) {
				areas := Recollections{"a": p.memory("a"), "b": other}
				p[:1].backup(t).old(drawnAtTheRestore).wantWait(t, areas, publish.ErrNeedsPerson, "--believe a")
				p[:1].backup(t).old(drawnAtTheRestore).ordering(&records.RestoreOrders{BelievedArea: "a"}).wantRecovered(t, areas, p)
			})
		}
	}
}

func TestTwoAreasCannotInventAnOldVersionThatAThirdDenies(t *testing.T) {
	p := uncertified(four, two)
	areas := p.memories("a", "b")
	areas["c"] = p[:1].memory("c")
	p[:1].backup(t).old(founding).wantWait(t, areas, publish.ErrNeedsPerson, "version 2 of a and b")
}

func TestAVoteIsASecondWitnessOnlyIfACertificateFitsIt(t *testing.T) {
	p := uncertified(two).then(founding, two)
	p[:1].backup(t).old(drawnAtTheRestore).wantRecovered(t, Recollections{"a": p.memory("a"), "b": p.voted("b")}, p)
	p = uncertified(two, two) // Its run may have been refused.
	p[:1].backup(t).old(founding).wantWait(t, Recollections{"a": p.memory("a"), "b": p.voted("b")}, publish.ErrNeedsPerson)
}

func TestTheFirstCertificateProvesTheLastOldVersion(t *testing.T) {
	p := uncertified(two, two).then(founding, two)
	p[:1].backup(t).old(founding).wantRecovered(t, Recollections{"a": p.memory("a"), "b": forgetful()}, p)
}

// The backup has the service's first key. Since then an older one, which had none, has been restored.
func TestAKeyThatIsNewerThanTheBackupNeedsAPersonsWord(t *testing.T) {
	p := past{}.then(founding, two).then(drawnAtTheRestore, two, two)
	p[:1].backup(t).wantWait(t, p.memories("a", "b"), publish.ErrNeedsPerson, "--believe a")
	p[:1].backup(t).ordering(&records.RestoreOrders{BelievedArea: "a"}).wantRecovered(t, p.memories("a", "b"), p)
}

func TestAnOldVersionIsRecoveredThoughBothEndsOfATieHaveLostTheirPlans(t *testing.T) {
	narrowed := chain("a", "b")
	narrowed.Ties[0].LimitMw[0] = 40
	for _, second := range []*pb.Grid{narrowed, two} {
		p := uncertified(two, second)
		areas := p.memories("a", "b")
		if areas["a"].Installed[1].Version.Ties = nil; second == two {
			areas["b"].Installed[1].Version.Ties = nil
		}
		p[:1].backup(t).old(founding).wantRecovered(t, areas, p)
	}
}

func TestAnOldVersionIsNotGivenUpForAreasThatWereNotAsked(t *testing.T) {
	p := uncertified(four, four)
	p[:1].backup(t).old(founding).wantWait(t, p.memories("a", "b"), publish.ErrNeedsPerson, "c or d may have them")
	p[:1].backup(t).old(founding).wantRecovered(t, Recollections{"a": p.memory("a"), "b": p.memory("b"), "c": forgetful(), "d": forgetful()}, p, 2, 3)
}

func TestAFalseAccountOfAnOldVersionIsNeitherTakenNorMakesItVoid(t *testing.T) {
	p := uncertified(four)
	for _, lie := range []string{"another flow", "a tie the other way round", "another run's key"} {
		areas := p.memories("a", "b", "c")
		areas["d"] = forgetful()
		lies[lie](areas["a"].Installed[0].Version)
		p[:0].backup(t).old(founding).wantWait(t, areas, publish.ErrNeedsPerson)
	}
}
