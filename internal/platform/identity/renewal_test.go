package identity

import (
	"crypto/x509"
	"fmt"
	"testing"
	"time"
)

func TestARenewalFromAFastClockReplacesNoWorkingCertificate(t *testing.T) {
	now := time.Now()
	from := func(days int) *x509.Certificate {
		return &x509.Certificate{Raw: fmt.Append(nil, days), NotBefore: now.AddDate(0, 0, days)}
	}
	for _, c := range []struct {
		held    int
		offered []int
		want    string
	}{{-100, []int{30}, ""}, {-100, []int{-1, 30}, "-1"}, {30, []int{30, -1}, "-1"}, {-1, []int{-100}, ""}, {-100, []int{-1}, "-1"}} {
		trust := &Trust{}
		for _, days := range c.offered {
			trust.Renewals = append(trust.Renewals, Renewal{Certificate: fmt.Sprint(days), leaf: from(days)})
		}
		if got := string(trust.RenewalOf(from(c.held), now)); got != c.want {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
