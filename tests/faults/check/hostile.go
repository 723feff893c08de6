package check

import "tieline/tests/faults/record"

func (h *history) attacks() []record.Call {
	return h.answered(record.Lie, record.Impersonate, record.Squat)
}

// impostors: no gateway calls a replica that has been revoked. That lies change nothing is a part of the other promises.
func impostors(h *history, complain complain) {
	for _, call := range h.attacks() {
		if call.Op == record.Impersonate && call.Replies > 0 {
			complain("%s: it had %d calls from gateways", describe(call), call.Replies)
		} else if call.Op == record.Lie && call.Replies == 0 {
			complain("%s: no gateway called, so they prove nothing", describe(call))
		}
	}
}
