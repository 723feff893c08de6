// Command age shows that a coordinator's store is as quick after years as on its first day, and loses nothing on the way.
// See bench/README.md.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

var (
	dir      = flag.String("dir", "cluster", "a stopped cluster of `tieline up`, with three replicas. This fills its coordinator's store")
	versions = flag.Uint64("versions", 35_000, "how many versions to commit")
	ties     = flag.Int("ties", 3, "the ties of each version. Sixty areas have 150")
	periods  = flag.Int("periods", 24, "the periods of each version. Two days have 192")
	faults   = flag.Duration("fault-every", 10*time.Second, "the pause between two faults while the store grows, or 0 for none")
	steady   = flag.Duration("steady", 45*time.Second, "for how long the waits of writes are timed")
	record   = flag.String("record", "", "a file on another disk that keeps the last acknowledged number, to check it after a power cut")
	seed     = flag.Uint64("seed", 1, "chooses the faults")
	serve    = flag.String("serve", "", "be the replica with this configuration, as the program does for itself")
)

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime)
	run := measure
	if *serve != "" {
		run = func() error { return serveReplica(*serve) }
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func measure() error {
	g, err := openGroup(*dir)
	if err != nil {
		return err
	}
	defer g.stop()
	for _, step := range []func(*group) error{startAll, grow, timeWrites, timeRestarts, readAll} {
		if err := step(g); err != nil {
			return err
		}
	}
	return nil
}

func startAll(g *group) error {
	acknowledged, began := g.acknowledged.Load(), time.Now()
	for _, m := range g.members {
		if err := m.start(); err != nil {
			return err
		}
	}
	if err := g.awaitWhole(); err != nil {
		return err
	}
	latest := g.members[0].status().Latest
	log.Printf("all started in %.1f s, with %d versions", time.Since(began).Seconds(), latest)
	if latest < acknowledged {
		return fmt.Errorf("LOST: version %d had been acknowledged", acknowledged)
	}
	return nil
}

// grow harms one replica at a time, and the next as soon as all say that they have every file.
func grow(g *group) error {
	random, counts := rand.New(rand.NewPCG(*seed, 0)), map[string]int{}
	g.order(order{CommitThrough: *versions})
	for next := time.Now().Add(*faults); g.acknowledged.Load() < *versions; time.Sleep(50 * time.Millisecond) {
		if err := g.failure(); err != nil {
			return err
		} else if *faults == 0 || time.Now().Before(next) {
			continue
		}
		kind, m := harms[random.IntN(len(harms))], g.members[random.IntN(len(g.members))]
		if err := cmp.Or(kind.do(m, random), g.awaitWhole()); err != nil {
			return fmt.Errorf("%s at %s: %w", kind.name, m.name, err)
		}
		counts[kind.name]++
		log.Printf("%d versions: %s at %s", g.acknowledged.Load(), kind.name, m.name)
		next = time.Now().Add(*faults)
	}
	log.Printf("%d versions, and these faults: %v", g.acknowledged.Load(), counts)
	err := g.await(func(s status) bool { return s.Latest <= s.Archived+s.Kept })
	time.Sleep(25 * time.Second) // for two compactions
	return err
}

var harms = []struct {
	name string
	do   func(*member, *rand.Rand) error
}{
	{"kill", func(m *member, _ *rand.Rand) error { return m.restart(syscall.SIGKILL, nil) }},
	{"stop", func(m *member, _ *rand.Rand) error { return m.restart(syscall.SIGTERM, nil) }},
	{"empty disk", func(m *member, _ *rand.Rand) error {
		return m.restart(syscall.SIGKILL, func() error { return os.RemoveAll(m.dataDir) })
	}},
	{"lost newest files", func(m *member, _ *rand.Rand) error {
		return m.restart(syscall.SIGKILL, func() (err error) {
			files := m.files("version")
			for _, file := range files[max(len(files)-50, 0):] {
				err = errors.Join(err, os.Remove(file))
			}
			return err
		})
	}},
	{"flipped bit", func(m *member, random *rand.Rand) error {
		files := m.files([]string{"version", "basis", "run"}[random.IntN(3)])
		if len(files) == 0 {
			return nil
		}
		file := files[random.IntN(len(files))]
		content, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		content[random.IntN(len(content))] ^= 1 << random.IntN(8)
		return os.WriteFile(file, content, 0o600)
	}},
}

func (m *member) files(kind string) []string {
	files, _ := filepath.Glob(filepath.Join(m.dataDir, "archive", "*", kind, "*.gz")) // The pattern is valid.
	return files
}

// timeWrites commits a version every five seconds, while each replica makes a small write after every 20 ms.
func timeWrites(g *group) error {
	g.order(order{CommitThrough: 2 * *versions, Pause: 5 * time.Second, TimeWrites: true})
	time.Sleep(*steady)
	var waits []time.Duration
	g.order(order{})
	for _, m := range g.members {
		if err := m.await(func(s status) bool { return s.Waits != nil }); err != nil {
			return err
		}
		waits = append(waits, m.status().Waits...)
	}
	slices.Sort(waits)
	at := func(share float64) time.Duration {
		return waits[int(share*float64(len(waits)-1))].Round(100 * time.Microsecond)
	}
	log.Printf("%d writes waited: median %v, 99%% %v, 99.9%% %v, longest %v", len(waits), at(0.5), at(0.99), at(0.999), at(1))
	return g.failure()
}

func timeRestarts(g *group) error {
	restart := func(how string, m *member, signal syscall.Signal, meanwhile func() error) error {
		if err := cmp.Or(g.awaitWhole(), m.restart(signal, meanwhile), m.await(func(s status) bool { return s.Ready })); err != nil {
			return err
		}
		ready := time.Since(m.started)
		err := g.awaitWhole()
		log.Printf("%s of %s: ready in %.2f s, with every file in %.1f s", how, m.name, ready.Seconds(), time.Since(m.started).Seconds())
		return err
	}
	for _, m := range g.members {
		if err := restart("a clean restart", m, syscall.SIGTERM, nil); err != nil {
			return err
		}
	}
	m := g.members[0]
	return cmp.Or(restart("a kill", m, syscall.SIGKILL, nil), restart("an empty disk", m, syscall.SIGKILL, func() error { return os.RemoveAll(m.dataDir) }))
}

func readAll(g *group) error {
	g.order(order{ReadAll: true})
	if err := g.await(func(s status) bool { return s.Read >= g.acknowledged.Load() }); err != nil {
		return err
	}
	for _, m := range g.members {
		s := m.status()
		log.Printf("%s read all %d versions as they were committed. Its store has %.1f MB, and an archived version takes %.1f kB",
			m.name, s.Read, float64(s.StoreBytes)/1e6, float64(sizeOf(filepath.Join(m.dataDir, "archive")))/1e3/float64(max(s.Archived, 1)))
	}
	return nil
}

func sizeOf(folder string) (bytes int64) {
	_ = filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if file, err := entry.Info(); err == nil {
				bytes += file.Size()
			}
		}
		return nil
	})
	return bytes
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}
