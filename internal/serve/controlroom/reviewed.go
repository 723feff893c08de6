package controlroom

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// shown has the fields that an area's operator may be shown, as far as Redact leaves them. A new field is hidden until it is
// listed here. If it says something of single areas or ties, give it a rule in Redact too.
var shown = fieldsOf(map[string]string{
	"AbandonedHorizon": `version start`,
	"AnsweredRun": `number run received scenario what_if from_period limits calls calls_in_advance short_periods no_schedule
		declined shed reserve_short overload area_revision for_another_operator alternatives`,
	"CancelRunResponse":             `run`,
	"CreateLoginResponse":           `links expires may_act`,
	"EndPrices":                     `from_per_mwh to_per_mwh agreed`,
	"Expiry":                        `holder at of_authority near`,
	"Flow":                          `tie mw prices tail_mw`,
	"GetChangesResponse":            `version ties ties_changed_otherwise limits incomparable files_changed files unit_outages planned_unit_outages refused_runs coordinator_unconfirmed`,
	"GetChangesResponse.UnitOutage": `unit from_period until_period`,
	"GetDetailResponse":             `run grid flows prices physical_flows limits_lost lost_fields reached_limits`,
	"GetGridResponse":               `grid mark`,
	"GetHealthResponse":             `node epoch replicas areas now`,
	"GetHealthResponse.Area": `name state replica last_heard relayed_by gateways certificate_expiring mismatch store_filling store_full held
		absent standing_vote`,
	"GetHealthResponse.Area.Gateway": `name heard`,
	"GetHealthResponse.Replica":      `name state page_url trouble expiry store`,
	"GetOverviewResponse":            `now latest_version open_runs refusals what_ifs next_slot missed_slots files_unconfirmed`,
	"GetReadinessResponse":           `findings runs unfit_votes kept_version`,
	"Finding":                        `obstacle reason`,
	"Obstacle":                       `cause run area`,
	"UpcomingRun":                    `kind opens_unix_ms start_unix_ms from_period`,
	"GetRunResponse":                 `run`,
	"GetTimetableResponse":           `timetable next slots`,
	"GetTraceResponse":               `run samples thinned redacted`,
	"Grid": `periods period_minutes areas ties start stated_reverse_limits outages leaving_areas former_areas
		forgotten_outages marked_outages ties_before listed_series day rolled kept_ties kept_version limits gate_closure_minutes import_stamp`,
	"Improvement":           `gap gap_share most_time`,
	"Limit":                 `name ties net_exports limit_mw`,
	"Limit.Weight":          `name series`,
	"ListQuotasResponse":    `quotas`,
	"ListRunsResponse":      `runs`,
	"ListScenariosResponse": `scenarios outdated revised unattributed mark`,
	"ListTieOutagesResponse": `outages ties start period_minutes grid_revision periods mark next_grid series_ends uncovered unfit_scenarios
		objections silent_areas unfit_votes`,
	"ListVersionsResponse":  `runs abandoned unlisted_through`,
	"Price":                 `tie per_mwh spread_per_mwh from_per_mwh to_per_mwh agreed`,
	"Progress":              `stage round mismatch_mw waiting_for solves warm history checkpoint_failing stuck`,
	"Progress.Sample":       `round stage mismatch_mw elapsed_s waited_for task branch line`,
	"Quota":                 `area most per used`,
	"ReachedLimits":         `periods`,
	"ReachedLimits.Period":  `reached hidden`,
	"ReachedLimits.Reached": `limit limit_mw shadow_per_mwh`,
	"Run": `id request submitted deadline decided progress outcome refusal reason areas_at_fault version latest_version
		latest_version_unconfirmed gap_bound no_gap_bound wide_gap held absent frozen_gap_bound flows start
		period_minutes slot from_period_chosen warnings submitted_by cancelled_by grid_revision operator_of
		private_scenario shadow_prices unscheduled`,
	"SeriesEnd":         `scenario series end`,
	"ShadowPrice":       `limit per_mwh`,
	"Shortage":          `periods peak_mw`,
	"Slot":              `kind opens closes state run version reason`,
	"StandingVote":      `area version last_version rolled_start eve_start until revoked trouble replanning run from_period awaits_adoption unfit_openings`,
	"StoreHealth":       `used_bytes quota_bytes days_left filling full damage archive_trouble`,
	"SubmitRunRequest":  `key deadline scenario from_period what_if start rewrite_past back_to_version improvement allow_hold id`,
	"SubmitRunResponse": `run`,
	"Tie":               `name from_area to_area kind limit_mw reverse_limit_mw ramp_mw flow_t0_mw reactance loss_factor emergency_limit_mw shift_degrees base_mva`,
	"TieLimits":         `scenario periods period_ms ties`,
	"TieLimits.Tie":     `name from_area to_area limit_mw reverse_limit_mw forced_mw has_reactance loss_factor`,
	"TieOutage":         `tie from until from_period until_period booked`,
	"TieSeries":         `tie field limit usual unset_periods implied`,
	"Timetable":         `day_ahead_closes day_ahead_takes intraday_every day improvement allow_hold day_ahead_zone`,
})

// hidden has those that have been left out on purpose.
var hidden = fieldsOf(map[string]string{
	// These are sums or medians over the areas. An operator that took out its own area's share would
	// have the others' optimality residuals and prices: with two areas, exactly its neighbour's.
	"Progress.Sample": `primal_residual dual_residual gap_bound net_weight tie_weight`,
	// These have every area's text, of which Redact gives it its own.
	"Run":      `reason_told`,
	"Progress": `stuck_told`,
	"Told":     `to_area to_others`,
	// A patch need not name a tie's ends, so Redact cannot tell whose ramps it has.
	"GetGridResponse": `patch`,
	"GridPatch":       `ties listed_series start limits remove_limits`,
	"LimitPatch":      `limit remove remove_ties remove_net_exports`,
	"TiePatch":        `tie fields remove`,
})

const ownPackage = "tieline.v1"

func fieldsOf(messages map[string]string) map[protoreflect.FullName]bool {
	fields := map[protoreflect.FullName]bool{}
	for message, names := range messages {
		for name := range strings.FieldsSeq(names) {
			fields[protoreflect.FullName(ownPackage+"."+message+"."+name)] = true
		}
	}
	return fields
}

// IsReviewed reports whether it has been decided if an area's operator is shown a field.
func IsReviewed(field protoreflect.FieldDescriptor) bool {
	return isShown(field) || hidden[field.FullName()]
}

// isShown lets the parts of a time or a duration pass.
func isShown(field protoreflect.FieldDescriptor) bool {
	return shown[field.FullName()] || field.ParentFile().Package() != ownPackage
}

func keepReviewed(message protoreflect.Message) {
	for field := range message.Range {
		if !isShown(field) {
			message.Clear(field)
		}
	}
}
