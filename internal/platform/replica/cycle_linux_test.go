package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestACycleOfPagesDoesNotEndTheProcess(t *testing.T) {
	for name, c := range map[string]struct{ child, call, upkeep string }{
		"in a read":                     {"0", "/get/oldest", idleVariable},
		"in a write":                    {"-1", "/put/newest", idleVariable},
		"in a walk that fills the heap": {"0", "/walk", idleVariable},
		"in a scan that goes round":     {"1", "/leader", hurryVariable},
	} {
		t.Run(name, func(t *testing.T) {
			victim := damageable(t, "oldest", c.upkeep+"=1")[0]
			for i := range 20 {
				eventually(t, func() error { return victim.create(fmt.Sprint("ballast/", i), strings.Repeat("x", 1000)) })
			}
			_, _ = victim.callWithin(time.Minute, "/make-cycle/"+c.child, "")
			_, _ = victim.call(c.call, "")
			eventually(t, func() error {
				if bytes.Contains(victim.logged(), []byte("fatal error")) {
					t.Fatal("the process has ended")
				} else if !bytes.Contains(victim.logged(), []byte("the replica must start again")) {
					return errors.New("the damage has not been noticed")
				}
				return nil
			})
			victim.expect("oldest", "1")
		})
	}
}
