package publish

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// A backup lacks the what-ifs that came after it, but the other side of the border remembers them. The coordinator
// gets their charges back from the areas, and an area gets their times from the coordinator.

const (
	// WhatIfStartsKey and OperatorsStartsKey have what counts against an area's two caps.
	WhatIfStartsKey, OperatorsStartsKey = "what-if-starts", "operators-what-if-starts"
	// recountedKey has the newest run that any restore has added to those.
	recountedKey = "what-ifs-recounted"

	// ChargeCountKey counts the charges that an area has been given, of which it keeps the latest.
	ChargeCountKey = "charge-count"
	chargePrefix   = "charge/"
	chargesKept    = 10_000

	// whatIfNotePrefix is the coordinator's. A note goes when its run is forgotten.
	whatIfNotePrefix = "what-if-note/"
)

// Charge returns that of an operator's what-if.
func (s Secret) Charge(run *pb.Run) *pb.Charge {
	charge := &pb.Charge{UnixMs: run.Submitted.AsTime().UnixMilli(), Nonce: s.keyed("charge nonce", run.Id)}
	charge.Tag = s.mask(charge) ^ s.keyed("charged area", run.OperatorOf)
	return charge
}

// Charged returns the times of the true charges in any reply, by the area whose quota they were of.
func (s Secret) Charged(replies Recollections) map[string][]int64 {
	areas, times, seen := map[uint64]string{}, map[string][]int64{}, map[uint64]bool{}
	for area := range replies {
		areas[s.keyed("charged area", area)] = area
	}
	for _, reply := range replies {
		for _, charge := range reply.Charges {
			if seen[charge.Nonce] {
				continue
			}
			if area, genuine := areas[charge.Tag^s.mask(charge)]; genuine {
				times[area], seen[charge.Nonce] = append(times[area], charge.UnixMs), true
			}
		}
	}
	return times
}

func (s Secret) mask(charge *pb.Charge) uint64 {
	return s.keyed("charge mask", fmt.Sprint(charge.UnixMs, charge.Nonce))
}

func (s Secret) keyed(purpose, text string) uint64 {
	return hash(purpose, fmt.Appendf(nil, "%q %q", s, text)).High
}

// KeepingCharge returns the entries by which an area that has been given so many charges keeps another.
func KeepingCharge(count uint64, charge *pb.Charge) []store.Entry {
	known := &pb.Charge{UnixMs: charge.UnixMs, Nonce: charge.Nonce, Tag: charge.Tag} // Unknown fields could be of any size.
	return []store.Entry{store.Counter(ChargeCountKey, count+1), store.Record(fmt.Sprint(chargePrefix, count%chargesKept), known)}
}

// notingWhatIf returns nothing for another run.
func notingWhatIf(run *pb.Run) []store.Entry {
	if !run.Request.GetWhatIf() {
		return nil
	}
	note := &records.WhatIfNote{Run: run.Id, UnixMs: cmp.Or(run.Decided, run.Submitted).AsTime().UnixMilli(), OperatorOf: run.OperatorOf}
	if run.Progress.GetRound() == 0 {
		note.UnansweredBy = run.AreasAtFault
	}
	return []store.Entry{store.Record(whatIfNotePrefix+run.Id, note)}
}

// whatIfsOf lists those that an area may have answered.
func (l Ledger) whatIfsOf(ctx context.Context, area string) (whatIfs []*pb.Decisions_WhatIf, err error) {
	var notes []*records.WhatIfNote
	err = store.Read(ctx, l.Store, store.All(store.Under(whatIfNotePrefix), &notes))
	for _, note := range notes {
		if !slices.Contains(note.UnansweredBy, area) {
			whatIfs = append(whatIfs, &pb.Decisions_WhatIf{Run: note.Run, UnixMs: note.UnixMs, ForAnotherOperator: note.OperatorOf != "" && note.OperatorOf != area})
		}
	}
	return whatIfs, err
}

// recountWhatIfs counts against a restored area's caps those that its backup has not heard of.
func (a Area) recountWhatIfs(ctx context.Context, latest uint64) error {
	var counted []byte
	var left, joined []string
	all, operators := &records.WhatIfStarts{}, &records.WhatIfStarts{}
	err := store.Read(ctx, a.Store, store.Bytes(recountedKey, &counted), store.Names(leftPrefix, &left), store.Names(joinedPrefix, &joined),
		store.One(WhatIfStartsKey, &all), store.One(OperatorsStartsKey, &operators))
	if err != nil {
		return err
	}
	reply, err := a.Inquire(ctx, &pb.Inquiry{InstalledVersion: latest, Archived: pb.Inquiry_ARCHIVED_SKIP_ALL, WantsWhatIfs: true})
	if err != nil {
		return err
	}
	known, newest := slices.Concat(left, joined), string(counted)
	for _, whatIf := range reply.WhatIfs {
		if slices.Contains(known, whatIf.Run) || whatIf.Run <= string(counted) || len(left) > 0 && whatIf.Run < left[0] { // Ids sort by age.
			continue
		}
		newest = max(newest, whatIf.Run)
		if all.UnixMs = append(all.UnixMs, whatIf.UnixMs); whatIf.ForAnotherOperator {
			operators.UnixMs = append(operators.UnixMs, whatIf.UnixMs)
		}
	}
	if newest == string(counted) {
		return nil
	}
	_, err = a.Store.Write(ctx, store.Change{
		If:  []store.Condition{store.Exists(store.RestoredKey), {Key: recountedKey, Exists: counted != nil, Value: counted}},
		Put: []store.Entry{{Key: recountedKey, Value: []byte(newest)}, store.Record(WhatIfStartsKey, all), store.Record(OperatorsStartsKey, operators)},
	})
	return err
}
