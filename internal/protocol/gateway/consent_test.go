package gateway

import (
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/gzipped"
)

func TestOnlyTheFilesCanConsentToAnEquivalent(t *testing.T) {
	survey := &pb.Task{Kind: &pb.Task_Survey{Survey: &pb.SurveyTask{}}}
	for _, c := range []struct {
		file, patch string
		shares      bool
	}{
		{`{"share_market_flows": true}`, `{}`, false},
		{`{"share_equivalent": "true"}`, `{}`, false},
		{`{"share_equivalent": true}`, `{}`, true},
		{`{"share_equivalent": true}`, `{"share_equivalent": null}`, false},
		{`{}`, `{"share_equivalent": true}`, true},
	} {
		given := consentOf(&records.Inputs{AreaGzip: gzipped.Compress([]byte(c.file)), PatchGzip: gzipped.Compress([]byte(c.patch))})
		if given.allowed(survey, &pb.Answer{SharesEquivalent: !c.shares}).SharesEquivalent != c.shares {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestNoStandingVoteRestsOnAScenariosConsentToAnEquivalent(t *testing.T) {
	for _, c := range []struct {
		file, patch string
		votes       bool
	}{
		{`{"standing_vote": true}`, `{"demand": 1}`, true},
		{`{"standing_vote": true, "share_equivalent": true}`, `{"share_equivalent": true}`, true},
		{`{"standing_vote": true}`, `{"share_equivalent": true}`, false},
	} {
		if consentOf(&records.Inputs{AreaGzip: gzipped.Compress([]byte(c.file)), PatchGzip: gzipped.Compress([]byte(c.patch))}).standingVote != c.votes {
			t.Errorf("%+v does not hold", c)
		}
	}
}
