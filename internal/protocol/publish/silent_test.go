package publish

import (
	"fmt"
	"strings"
	"testing"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/clock"
)

func TestNothingIsGivenUpWhileAnAreaIsSilent(t *testing.T) {
	p := past{}.then(founding, four, four)
	areas := p.memories("a", "b")
	areas["c"] = forgetful()
	ledger, _ := Ledger{Store: p[:1].backup(t).ordering(&records.RestoreOrders{GiveUpThrough: 2})}.Identified(t.Context())
	err := ledger.RecoverWithout(t.Context(), []string{"d"}, 1, after(1, areas), nil, clock.Alone(time.Now), nil)
	if latest, _ := ledger.Latest(t.Context()); latest != 1 || !strings.Contains(fmt.Sprint(err), "a reply from d") {
		t.Errorf("the latest is %d: %v", latest, err)
	}
}
