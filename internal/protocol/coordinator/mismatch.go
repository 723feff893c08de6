package coordinator

import (
	"strings"

	pb "tieline/internal/gen/tieline/v1"
)

// refuseForMismatch refuses a run at once if an area that it waits for cannot work with this build.
// Waiting for the deadline would hide the reason, and an upgrade takes longer than a run.
func (l *Leader) refuseForMismatch(r *run) {
	if l.Mismatch == nil || !r.asksAreas() {
		return
	}
	var areas, reasons []string
	for _, area := range r.grid.Areas {
		if err := l.Mismatch(area); err != nil && r.orders.awaits(area) {
			areas, reasons = append(areas, area), append(reasons, err.Error())
		}
	}
	if len(areas) > 0 {
		r.refuse(pb.Run_REFUSAL_OTHER_PROTOCOL, strings.Join(reasons, "; "), areas...)
	}
}
