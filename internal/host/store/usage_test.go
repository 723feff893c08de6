package store

import (
	"testing"
	"time"
)

func TestAStoreWarnsMonthsBeforeItIsFull(t *testing.T) {
	const quota = 8 << 30
	for _, c := range []struct{ daysToFill, leastNotice int64 }{{3000, 900}, {450, 134}, {150, 119}, {30, 26}} {
		var growth Growth
		usage := Usage{QuotaBytes: quota}
		hour := int64(0)
		for ; !usage.Filling(); hour++ {
			usage.UsedBytes = quota * hour / (24 * c.daysToFill)
			growth, _ = growth.With(Sample{time.Unix(3600*hour, 0), usage.UsedBytes})
			usage.BytesPerDay = growth.BytesPerDay()
		}
		if notice := c.daysToFill - (hour+23)/24; notice < c.leastNotice-1 || notice > c.leastNotice+2 {
			t.Errorf("a store that fills in %d days warns %d days ahead", c.daysToFill, notice)
		}
	}
}

func TestOneBusyDayIsNoTrend(t *testing.T) {
	var growth Growth
	for i, used := range []int64{0, 100, 100, 4 << 30, 100, 100, 100, 100, 100, 4 << 30} {
		growth, _ = growth.With(Sample{time.Unix(86400*int64(i), 0), used})
		if usage := (Usage{UsedBytes: used, QuotaBytes: 8 << 30, BytesPerDay: growth.BytesPerDay()}); usage.Filling() {
			t.Errorf("on day %d: %+v", i, usage)
		}
	}
}
