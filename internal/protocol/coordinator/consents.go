package coordinator

import pb "tieline/internal/gen/tieline/v1"

// consents is the part of a run that follows withdrawals of `share_equivalent`.
type consents struct {
	// withdrawn has the areas that have said so. A new leader does not know them, and so begins once more.
	withdrawn map[string]bool
	// restsOnWithdrawn is set until the run has a negotiation that will survey the areas again.
	restsOnWithdrawn bool
}

func (c *consents) noteConsent(area string, answer *pb.Answer) {
	if answer.SharesEquivalent {
		delete(c.withdrawn, area)
	} else if answer.WithdrawsEquivalent && !c.withdrawn[area] {
		if c.withdrawn == nil {
			c.withdrawn = map[string]bool{}
		}
		c.withdrawn[area], c.restsOnWithdrawn = true, true
	}
}

// followConsents comes before any further order. The new survey refuses the run only if an equivalent is needed.
func (l *Leader) followConsents(r *run) {
	if r.restsOnWithdrawn && r.asksAreas() && !l.awaitsGrid(r) {
		l.Log.Info("negotiating again, without an area's consent to an equivalent", "run", r.Id)
		r.withdraw()
		r.restsOnWithdrawn = false
		l.negotiate(r, l.inherited(r))
	}
}
