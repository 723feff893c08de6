package coordinatorserver

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"

	pb "tieline/internal/gen/tieline/v1"
)

// versionInText is how our messages name a version.
var versionInText = regexp.MustCompile(`\b(?:version|the latest is) (\d+)\b`)

// withholdTexts keeps the number of a version that no area has out of an answer's texts. It returns the call's error.
func (s *Service) withholdTexts(ctx context.Context, response any, err error) error {
	records, remarks := recordsIn(response, err), remarksIn(response)
	if named := versionsNamedIn(slices.Concat(records, remarks)); len(named) == 0 || slices.Max(named) <= s.heard.Load() {
		return err
	}
	unheard, failure := s.frontend.Ledger.Unheard(ctx)
	if failure == nil && unheard > 0 {
		if unname(remarks, unheard); slices.Contains(versionsNamedIn(records), unheard) {
			failure = s.awaitHeard(ctx, unheard, longestWithholding)
		}
	}
	return cmp.Or(failure, err)
}

// recordsIn returns the texts that are given whole or not at all.
func recordsIn(response any, err error) (texts []*string) {
	if err != nil {
		return []*string{new(err.Error())}
	}
	log, _ := response.(*pb.ListAuditResponse)
	for _, entry := range log.GetEntries() {
		texts = append(texts, &entry.Text)
	}
	return texts
}

// remarksIn returns the texts for which the rest of an answer must not wait. A refused run names the version that it kept in any case.
func remarksIn(response any) (texts []*string) {
	var runs []*pb.Run
	switch r := response.(type) {
	case interface{ GetRun() *pb.Run }:
		runs = []*pb.Run{r.GetRun()}
	case interface{ GetRuns() []*pb.Run }:
		runs = r.GetRuns()
	case *pb.ListTieOutagesResponse:
		texts = []*string{&r.Uncovered}
	case *pb.GetReadinessResponse:
		for _, finding := range r.Findings {
			texts = append(texts, &finding.Reason)
		}
	case *pb.GetTimetableResponse:
		for _, slot := range r.Slots {
			if slot.State != pb.Slot_STATE_REFUSED {
				texts = append(texts, &slot.Reason)
			}
		}
	}
	for _, run := range runs {
		for i := range run.GetWarnings() {
			if run.Outcome == pb.Run_OUTCOME_UNSPECIFIED {
				texts = append(texts, &run.Warnings[i])
			}
		}
	}
	return texts
}

func versionsNamedIn(texts []*string) (numbers []uint64) {
	for _, text := range texts {
		for _, match := range versionInText.FindAllStringSubmatch(*text, -1) {
			if number, err := strconv.ParseUint(match[1], 10, 64); err == nil {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers
}

func unname(texts []*string, version uint64) {
	name := regexp.MustCompile(`\bversion ` + strconv.FormatUint(version, 10) + `\b`)
	for _, text := range texts {
		if name.MatchString(*text) {
			*text = name.ReplaceAllString(*text, "the newest version")
		}
	}
}
