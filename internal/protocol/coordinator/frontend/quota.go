package frontend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// An area's operator may submit what-ifs. Each shows it a point on its neighbours' supply curves, so it has only as many as
// a dispatcher has granted. See journal/operators-what-ifs.md.
const (
	quotaPrefix     = ledger.QuotaPrefix
	QuotaUsedPrefix = "quota-used/"

	// longestOperatorsDeadline bounds how long one of them can hold a place among the running what-ifs.
	longestOperatorsDeadline = time.Hour
)

// SetQuota replaces an area's quota. The what-ifs that it has used still count.
func (d Frontend) SetQuota(ctx context.Context, quota *pb.Quota) error {
	if err := acceptance.CheckLimit(quota); err != nil {
		return err
	}
	grid, err := d.Grid(ctx)
	if err != nil {
		return err
	}
	if !slices.Contains(grid.GetAreas(), quota.GetArea()) && !slices.Contains(grid.GetFormerAreas(), quota.GetArea()) {
		return machine.InputErrorf("area: %.200q is not in grid.json", quota.GetArea())
	}
	if quota.Most == 0 {
		return audit.Delete(ctx, d.Ledger.Store, quotaPrefix+quota.Area, whatIfNote("withdrew the quota of %s", quota.Area))
	}
	return audit.Put(ctx, d.Ledger.Store, store.Record(quotaPrefix+quota.Area, &pb.Quota{Area: quota.Area, Most: quota.Most, Per: quota.Per}),
		whatIfNote("granted %s %d what-ifs in %v", quota.Area, quota.Most, quota.Per.AsDuration()))
}

func whatIfNote(format string, values ...any) audit.Note {
	return audit.Note{Subject: pb.AuditEntry_SUBJECT_WHAT_IFS, Text: fmt.Sprintf(format, values...)}
}

// Quotas lists the quotas above zero: that of one area, or for "" those of all.
func (d Frontend) Quotas(ctx context.Context, area string) ([]*pb.Quota, error) {
	var quotas []*pb.Quota
	now, err := d.Clock(ctx)
	if err == nil {
		err = store.Read(ctx, d.Ledger.Store, store.All(store.Under(quotaPrefix), &quotas))
	}
	if err != nil {
		return nil, err
	}
	quotas = slices.DeleteFunc(quotas, func(quota *pb.Quota) bool { return area != "" && quota.Area != area })
	used, queries := make([]*records.WhatIfStarts, len(quotas)), make([]store.Query, len(quotas))
	for i, quota := range quotas {
		queries[i] = store.One(QuotaUsedPrefix+quota.Area, &used[i])
	}
	err = store.Read(ctx, d.Ledger.Store, queries...)
	for i, quota := range quotas {
		quota.Used = uint32(len(acceptance.RecentStarts(quota, used[i], now.Earliest)))
	}
	return quotas, err
}

// For returns the frontend as an area's operator may use it to submit and to cancel. A dispatcher's area is "".
func (d Frontend) For(area string) Frontend {
	d.operator = area
	return d
}

// asOperators checks an operator's request, and returns it as it is stored.
func (d Frontend) asOperators(request *pb.SubmitRunRequest) (*pb.SubmitRunRequest, error) {
	if !request.WhatIf {
		return nil, fmt.Errorf("%w: an operator may submit only what-ifs", publish.ErrNotAllowed)
	}
	if request.Deadline.AsDuration() > longestOperatorsDeadline {
		return nil, machine.InputErrorf("deadline: must be at most %v for an operator's what-if", longestOperatorsDeadline)
	}
	if request.Scenario != "" {
		if err := checkScenarioName(request.Scenario); err != nil {
			return nil, err
		}
	}
	request = proto.CloneOf(request)
	if request.Key != "" {
		request.Key = d.keyPrefix() + strings.TrimPrefix(request.Key, d.keyPrefix())
	}
	return request, nil
}

// keyPrefix keeps an operator from taking a key with which somebody else is going to submit a run.
func (d Frontend) keyPrefix() string {
	if d.operator == "" {
		return ""
	}
	return "operator/" + d.operator + "/"
}

// errQuotaChanged makes the client try again.
var errQuotaChanged = errors.New("the area's quota was used or changed just as the what-if was submitted")

// charge is a store in which the write that accepts a run also counts it against its area's quota, and logs it.
type charge struct {
	store.Store
	unchanged []store.Condition
	used      store.Entry
	note      audit.Note
}

func (c *charge) Write(ctx context.Context, change store.Change) (bool, error) {
	change.If, change.Put = slices.Concat(change.If, c.unchanged), append(slices.Clip(change.Put), c.used)
	return audit.Write(ctx, c.Store, change, c.note)
}

// newCharge fails unless the operator's quota has room.
func (d Frontend) newCharge(ctx context.Context, now time.Time) (*charge, error) {
	var quota *pb.Quota
	var before *records.WhatIfStarts
	quotaKey, usedKey := quotaPrefix+d.operator, QuotaUsedPrefix+d.operator
	if err := store.Read(ctx, d.Ledger.Store, store.One(quotaKey, &quota), store.One(usedKey, &before)); err != nil {
		return nil, err
	}
	if quota == nil {
		return nil, fmt.Errorf("%w: %s has no quota of what-ifs: a dispatcher can grant one with `tieline quota`", publish.ErrNotAllowed, d.operator)
	}
	after, hasRoom := acceptance.TakeStart(quota, before, now)
	if !hasRoom {
		return nil, fmt.Errorf("%w: %s has used its quota of %d what-ifs in %v", publish.ErrNoRoom, d.operator, quota.Most, quota.Per.AsDuration())
	}
	unused := store.Absent(usedKey)
	if before != nil {
		unused = store.Condition{Key: usedKey, Exists: true, Value: store.Record(usedKey, before).Value}
	}
	granted := store.Condition{Key: quotaKey, Exists: true, Value: store.Record(quotaKey, quota).Value}
	return &charge{Store: d.Ledger.Store, unchanged: []store.Condition{granted, unused}, used: store.Record(usedKey, after)}, nil
}

// acceptWithinQuota is accept for an operator.
func (d Frontend) acceptWithinQuota(ctx context.Context, request *pb.SubmitRunRequest, now time.Time) (*pb.Run, error) {
	charged, err := d.newCharge(ctx, now)
	if err != nil {
		return nil, err
	}
	var public bool
	if err := store.Read(ctx, d.Ledger.Store, store.Has(scenarioPrefix+request.Scenario, &public)); err != nil {
		return nil, err
	}
	onPublicFiles := proto.CloneOf(request)
	if onPublicFiles.Id = ""; !public {
		onPublicFiles.Scenario = ""
	}
	work, err := d.draft(ctx, onPublicFiles, now)
	if err == nil {
		err = d.checkRoom(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	if !slices.Contains(work.Grid.Areas, d.operator) {
		return nil, fmt.Errorf("%w: %s is not in the grid", publish.ErrNotAllowed, d.operator)
	}
	run := work.Run
	run.OperatorOf, run.Request.Scenario, run.PrivateScenario = d.operator, request.Scenario, request.Scenario != "" && !public
	if public {
		gridrules.Warn(run, "an operator's what-if leaves out any patches that other areas have for its scenario")
	}
	charged.note, d.Ledger.Store = whatIfNote("submitted what-if %s for %s", run.Id, d.operator), charged
	run, err = d.Ledger.Accept(ctx, work, append(d.notRejected(request.Id), store.Condition{Key: scenarioPrefix + request.Scenario, Exists: public})...)
	if errors.Is(err, publish.ErrNotFound) {
		err = errQuotaChanged
	}
	return run, err
}
