package replica

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeInWhichTheProcessDidNotRunIsNotPutDownToTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d delays
		defer d.begin("a write")()
		time.Sleep(time.Minute)
		d.beat()
		if _, waited := d.waiting(); waited != heartbeat {
			t.Errorf("it has waited for %v", waited)
		}
	})
}

func TestADelayIsRememberedForAWhile(t *testing.T) {
	var d delays
	pass := func(span time.Duration) {
		for range span / heartbeat {
			d.beat()
		}
	}
	end := d.begin("a write")
	pass(time.Minute)
	end()
	if pass(delaysRemembered - heartbeat); d.longest() != time.Minute {
		t.Errorf("it remembers %v", d.longest())
	}
	if pass(heartbeat); d.longest() != 0 {
		t.Errorf("it still remembers %v", d.longest())
	}
}
