// Attack times runs on a local cluster while one of its areas, or a stranger, overloads the
// coordinator. See ../README.md. It dials only loopback addresses, and every attack is bounded in
// its number of calls at once and in its duration.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"strings"
	"time"
)

var (
	dir         = flag.String("dir", "", "the folder of a running local cluster")
	only        = flag.String("attacks", "inquire,attend,logins,idle", "any of these, and reports, reads, handshakes, stalled")
	count       = flag.Int("count", 1000, "calls or connections at once, at each replica of the coordinator")
	repeats     = flag.Int("repeats", 3, "runs alone before each attack, and as many under it")
	lead        = flag.Duration("lead", 5*time.Second, "how long an attack lasts before the first run")
	deadline    = flag.Duration("deadline", time.Minute, "of each run")
	source      = flag.String("source", "127.0.0.1", "the attacker's own loopback address. The honest parties have 127.0.0.1")
	honestCores = flag.String("honest-cores", "", "run `tieline run` on these, as for taskset -c")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if *dir == "" || *count < 1 || *count > 5000 || *repeats < 1 {
		log.Fatal("give -dir, a -count from 1 to 5000, and -repeats of at least 1")
	}
	c, err := openCluster(*dir)
	if err != nil {
		log.Fatal(err)
	}
	timeRuns(1) // so that all the timed runs start warm
	fmt.Println("attack: median (worst) s alone, under it, ratio, ratio as reported; failed runs; tries; epochs; most MB, files, store MB of a replica, before>during")
	for name := range strings.SplitSeq(*only, ",") {
		attack, known := attacks[name]
		if !known {
			log.Fatalf("-attacks: there is none named %q", name)
		}
		measure(c, name, attack)
	}
}

func measure(c *cluster, name string, attack attack) {
	alone, before, epoch := timeRuns(*repeats), c.usage(), c.epoch()
	longest := *lead + time.Duration(*repeats)*(*deadline+patience)
	ctx, stop := context.WithTimeout(context.Background(), longest)
	tries, peak := make(chan int64), make(chan usage)
	go func() { tries <- attack.run(ctx, c) }()
	go func() { peak <- c.peakUsage(ctx) }()
	time.Sleep(*lead)
	under := timeRuns(*repeats)
	stop()
	during := <-peak
	fmt.Printf("%s: %v, %v, x%.2f, x%.2f; %d; %d; +%d; %d>%d, %d>%d, %d>%d\n",
		name, alone, under, median(under.stopwatch)/median(alone.stopwatch), median(under.reported)/median(alone.reported),
		alone.failed+under.failed, <-tries, c.epoch()-epoch,
		before.residentMB, during.residentMB, before.files, during.files, before.storeMB, during.storeMB)
}

// patience is how long a command may take beyond its run's deadline.
const patience = 15 * time.Second

// timings are in seconds. The stopwatch includes the command's start, and its new connections to
// the coordinator. What a run reports begins at its submission.
type timings struct {
	stopwatch, reported []float64
	failed              int
}

func median(seconds []float64) float64 { return slices.Sorted(slices.Values(seconds))[len(seconds)/2] }

func (t timings) String() string {
	return fmt.Sprintf("%.2f (%.2f)", median(t.stopwatch), slices.Max(t.stopwatch))
}

func timeRuns(count int) (t timings) {
	for range count {
		began := time.Now()
		var report struct {
			Outcome string
			Seconds float64
		}
		tieline(&report, "run", "--deadline", fmt.Sprint(deadline.Seconds(), "s"))
		took := time.Since(began).Seconds()
		if report.Outcome != "committed" {
			t.failed, report.Seconds = t.failed+1, took
		}
		t.stopwatch, t.reported = append(t.stopwatch, took), append(t.reported, report.Seconds)
	}
	return t
}

// tieline leaves the report empty if the command prints none.
func tieline(report any, arguments ...string) {
	command := slices.Concat([]string{"tieline"}, arguments, []string{"--dir", *dir, "--json"})
	if *honestCores != "" {
		command = append([]string{"taskset", "-c", *honestCores}, command...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), *deadline+patience)
	defer cancel()
	output, _ := exec.CommandContext(ctx, command[0], command[1:]...).Output()
	_ = json.Unmarshal(output, report)
}
