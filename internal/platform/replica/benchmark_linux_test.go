package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The figures in journal/rejoining.md and journal/failover.md:
//
//	go test ./internal/platform/replica -run '^$' -bench . -benchtime 30x | grep ^Bench

func benchmarkGroup(b *testing.B) []*process {
	group := processes(b, 3)
	for _, p := range group {
		p.start()
	}
	for _, p := range group {
		p.awaitCount("none/")
	}
	return group
}

// leaderFirst moves the leader to the front.
func leaderFirst(b *testing.B, group []*process) {
	eventually(b, func() error {
		leader, err := group[0].call("/leader", "")
		i := slices.IndexFunc(group, func(p *process) bool { return p.Name == leader })
		if i < 0 {
			return fmt.Errorf("no leader: %w", err)
		}
		group[0], group[i] = group[i], group[0]
		return nil
	})
}

func reportSpread(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(times[len(times)/2].Seconds(), "median-s")
	b.ReportMetric(times[len(times)-1].Seconds(), "worst-s")
}

// BenchmarkFailover times the loss of the leader until the next acknowledged write.
func BenchmarkFailover(b *testing.B) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		b.Run(strings.Fields(signal.String())[0], func(b *testing.B) {
			group := benchmarkGroup(b)
			var times []time.Duration
			for b.Loop() {
				leaderFirst(b, group)
				began := time.Now()
				must(b, group[0].command.Process.Signal(signal))
				eventually(b, func() error { return group[1].create(began.String(), "") })
				times = append(times, time.Since(began))
				group[0].kill()
				group[0].start()
				group[0].awaitCount("none/")
				time.Sleep(time.Second)
			}
			reportSpread(b, times)
		})
	}
}

// BenchmarkRestart times the start of a killed follower until its first answer.
func BenchmarkRestart(b *testing.B) {
	for _, megabytes := range []int{1, 100, 1000} {
		b.Run(fmt.Sprint(megabytes, "MB"), func(b *testing.B) {
			group := benchmarkGroup(b)
			for i := range 4 * megabytes {
				eventually(b, func() error { return group[0].create(fmt.Sprint("plan/", i), strings.Repeat("x", 250_000)) })
			}
			var times []time.Duration
			for b.Loop() {
				leaderFirst(b, group)
				group[1].kill()
				began := time.Now()
				group[1].start()
				group[1].awaitCount("none/")
				times = append(times, time.Since(began))
			}
			reportSpread(b, times)
		})
	}
}
