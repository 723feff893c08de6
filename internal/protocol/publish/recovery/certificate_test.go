package recovery

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

var founding = publish.Secret("drawn at the founding")

// certified returns the version after another, with a flow on each tie of a grid.
func certified(secret publish.Secret, latest *pb.Version, grid *pb.Grid) publish.Base {
	key := &pb.PlanKey{Run: fmt.Sprint("run ", latest.Number+1), BaseVersion: latest.Number, PeriodMs: 3_600_000}
	proposal := &records.Proposal{Key: key, Basis: &records.Basis{Grid: grid}}
	for i, tie := range grid.Ties {
		proposal.Flows = append(proposal.Flows, &pb.Flow{Tie: tie.Name, Mw: make([]float64, grid.Periods)})
		proposal.Flows[i].Mw[0] = float64(10*latest.Number) + float64(i)
	}
	secret.Draft(proposal, founding.Service(), latest, "the term's seed")
	version := &pb.Version{Number: latest.Number + 1, Key: key, Flows: proposal.Flows, Salts: proposal.Salts, Origin: &pb.Origin{DecidedUnixMs: 7}}
	return publish.Base{Version: secret.Sign(version, proposal.Certificate), Basis: proposal.Basis}
}

// chain has a tie between each area and the next.
func chain(areas ...string) *pb.Grid {
	grid := &pb.Grid{Areas: areas, Periods: 1, PeriodMinutes: 60}
	for i, area := range areas[1:] {
		grid.Ties = append(grid.Ties, &pb.Tie{Name: areas[i] + area, FromArea: areas[i], ToArea: area, LimitMw: []float64{100}})
	}
	return grid
}

// If this fails, the certificates that users have stored no longer verify.
func TestTheEncodingOfACertificateNeverChanges(t *testing.T) {
	version := certified(founding, &pb.Version{}, chain("a", "b", "c")).Version
	got := fmt.Sprintf("%s %s %016x", founding.Service(), publish.ServiceName(publish.Link(version)), version.Certificate.Signature[0])
	if want := "aeb11b4d5444b1cc27d515554ffe6a30 f7ea8f9f9d98c81d9ce249aac187c6d9 13f1242c42b81867"; got != want {
		t.Errorf("got %s", got)
	}
	if !proto.Equal(publish.ServiceToken(founding.Service()), version.Certificate.Service) || publish.ServiceName(version.Certificate.Service) != founding.Service() {
		t.Errorf("it names the service %v", version.Certificate.Service)
	}
}

func TestASignatureCoversAllThatARestoreTakes(t *testing.T) {
	version := certified(founding, &pb.Version{}, chain("a", "b")).Version
	if !publish.IsSigned(version) || publish.DigestOf(version.Certificate) != version.Key.Digest {
		t.Fatal("the true version does not verify")
	}
	for name, alter := range map[string]func(*pb.Version){
		"number":   func(v *pb.Version) { v.Number++ },
		"void":     func(v *pb.Version) { v.Void = true },
		"repeats":  func(v *pb.Version) { v.Repeats = 1 },
		"run":      func(v *pb.Version) { v.Key.Run = "other" },
		"horizon":  func(v *pb.Version) { v.Key.StartUnixMs++ },
		"held":     func(v *pb.Version) { v.Key.Held = []string{"a"} },
		"run key":  func(v *pb.Version) { v.Origin.KeyDigestLow++ },
		"origin":   func(v *pb.Version) { v.Origin = nil },
		"service":  func(v *pb.Version) { v.Certificate.Service.Low++ },
		"previous": func(v *pb.Version) { v.Certificate.Previous.Low++ },
		"areas":    func(v *pb.Version) { v.Certificate.AreaHashes = nil },
		"periods":  func(v *pb.Version) { v.Certificate.Periods++ },
		"ties":     func(v *pb.Version) { v.Certificate.TieHashes = nil },
		"signer":   func(v *pb.Version) { v.Certificate.Signer = publish.Secret("other").Signer() },
		"no key":   func(v *pb.Version) { v.Certificate.Signer = nil },
	} {
		altered := proto.CloneOf(version)
		if alter(altered); publish.IsSigned(altered) {
			t.Errorf("another %s passes", name)
		}
	}
}

func TestACertificateStaysSmall(t *testing.T) {
	grid := &pb.Grid{Periods: 384}
	for i := range 300 {
		if grid.Ties = append(grid.Ties, &pb.Tie{Name: fmt.Sprint("tie ", i)}); i < 120 {
			grid.Areas = append(grid.Areas, fmt.Sprint("operator-", 100+i))
		}
	}
	if size := proto.Size(certified(founding, &pb.Version{}, grid).Version.Certificate); size > 8<<10 {
		t.Errorf("it has %d bytes", size)
	} else {
		t.Log(size, "bytes")
	}
}

func TestAnAreaTakesOneReplicasWordOnlyWithTheCertificateOfItsVote(t *testing.T) {
	p := past{}.then(founding, two)
	vote := p.voted("a").Prepared[0]
	tell := func(lie func(*pb.Version)) uint64 {
		area, version := participant.Area{Store: storetest.Memory{}}, proto.CloneOf(p[0].PartFor("a"))
		lie(version)
		order := &pb.Prepare{Key: vote.Version.Key, Flows: vote.Version.Flows, Salts: vote.Version.Salts}
		_, err := area.Store.Write(t.Context(), participant.Join(order.Key.Run))
		err = errors.Join(err, area.Prepare(t.Context(), &pb.Brief{Run: order.Key.Run, Ties: vote.Ties}, order, nil, nil))
		installed, applied := area.ApplyNews(t.Context(), &pb.Decisions{LatestVersion: 1, Versions: []*pb.Version{version}})
		if err = errors.Join(err, applied); err != nil {
			t.Fatal(err)
		}
		return installed
	}
	if tell(func(*pb.Version) {}) != 1 {
		t.Error("the true version is not installed")
	}
	// A follower has the service's key, and may have relayed every Prepare.
	if tell(func(v *pb.Version) { v.Certificate.Nonce = &pb.Token{}; founding.Sign(v, v.Certificate) }) != 0 {
		t.Error("a version is installed without the leader's nonce")
	}
	for name, lie := range lies {
		if tell(lie) != 0 {
			t.Errorf("a version is installed with %s", name)
		}
	}
}
