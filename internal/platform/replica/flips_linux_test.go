package replica_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

var flips = flag.Int("flips", 4, "how many bits to flip under running processes")

// The bits are anywhere in a database, and half of them where a page has its counts and pointers. The
// clients are those of TestNoAcknowledgedWriteIsLostUnderFaults, and one that reads the values.
func TestNoFlippedBitGivesAWrongAnswer(t *testing.T) {
	group := damageable(t, "compared", hurryVariable+"=1")
	var acknowledged atomic.Int64
	defer repeat(append(counters(group, &acknowledged), func() {
		if group[rand.IntN(len(group))].create(fmt.Sprint("key/", acknowledged.Load()), marker) == nil {
			acknowledged.Add(1)
		}
	}, func() {
		if n := acknowledged.Load(); n > 0 {
			p, key := group[rand.IntN(len(group))], fmt.Sprint("key/", rand.Int64N(n))
			if value, err := p.call("/get/"+key, ""); err == nil && value != marker {
				t.Errorf("%s has %s = %q", p.Name, key, value)
			}
		}
	}))()

	random := rand.New(rand.NewPCG(*faultSeed, 0))
	for range *flips {
		victim := group[random.IntN(len(group))]
		flipAnyBit(t, filepath.Join(victim.DataDir, "member/snap/db"), random)
		time.Sleep(1500 * time.Millisecond)
		victim.kill() // which also checks that it has not ended by itself
		victim.start()
		for _, p := range group {
			p.awaitCount("none/")
		}
	}
	found := 0
	for _, p := range group {
		found += bytes.Count(p.logged(), []byte("the replica must start again"))
	}
	t.Logf("%d writes acknowledged, and %d restarts in place", acknowledged.Load(), found)
}

func flipAnyBit(t *testing.T, path string, random *rand.Rand) {
	const page = 4096
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	content, err := os.ReadFile(path)
	must(t, err)
	pages := len(bytes.TrimRight(content, "\x00"))/page + 1
	at := random.IntN(pages)*page + random.IntN([]int{64, page}[random.IntN(2)])
	_, err = file.ReadAt(content[:1], int64(at))
	must(t, err)
	_, err = file.WriteAt([]byte{content[0] ^ 1<<random.IntN(8)}, int64(at))
	must(t, err)
}
