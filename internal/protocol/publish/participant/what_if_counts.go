package participant

import (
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
	// UnpublishedPrefix has, by run, what counts against its cap on runs without a version.
	UnpublishedPrefix = "unpublished/"
	// recountedKey has the newest run that any restore has added to those.
	recountedKey = "what-ifs-recounted"

	// ChargeCountKey counts the charges that an area has been given, of which it keeps the latest.
	ChargeCountKey = "charge-count"
	chargePrefix   = "charge/"
	chargesKept    = 10_000
)

// KeepingCharge returns the entries by which an area that has been given so many charges keeps another.
func KeepingCharge(count uint64, charge *pb.Charge) []store.Entry {
	known := &pb.Charge{UnixMs: charge.UnixMs, Nonce: charge.Nonce, Tag: charge.Tag} // Unknown fields could be of any size.
	return []store.Entry{store.Counter(ChargeCountKey, count+1), store.Record(fmt.Sprint(chargePrefix, count%chargesKept), known)}
}

// recountWhatIfs counts against a restored area's caps those that its backup has not heard of.
func (a Area) recountWhatIfs(ctx context.Context, latest uint64) error {
	var counted []byte
	var left, joined []string
	all, operators := &records.WhatIfStarts{}, &records.WhatIfStarts{}
	err := store.Read(ctx, a.Store, store.Bytes(recountedKey, &counted), store.Names(leftPrefix, &left), store.Names(JoinedPrefix, &joined),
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
