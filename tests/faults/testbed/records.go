package testbed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"tieline/internal/platform/replica/disk/disktest"
)

// kindOf is the first part of a key. Each of the replica's own keys is a kind.
func kindOf(key string) string {
	if kind, _, _ := strings.Cut(key, "/"); kind != "replica" {
		return kind
	}
	return key
}

// RecordKinds lists the kinds of record in a running replica's database.
func (c *Cluster) RecordKinds(node *Node) ([]string, error) {
	c.Pause(node)
	defer c.Resume(node)
	records, err := disktest.Records(node.DataDir)
	var kinds []string
	for key := range records {
		kinds = append(kinds, kindOf(key))
	}
	slices.Sort(kinds)
	return slices.Compact(kinds), err
}

// FlipBit changes one bit of the last record of a kind in a running replica's database, and says which.
func (c *Cluster) FlipBit(node *Node, kind string, random *rand.Rand) (string, error) {
	part := disktest.Value // half of the time, since most of a database is values
	if random.IntN(2) == 0 {
		part = disktest.Parts[random.IntN(len(disktest.Parts))]
	}
	c.Pause(node)
	defer c.Resume(node)
	records, err := disktest.Records(node.DataDir)
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(records))) {
		if err == nil && kindOf(key) == kind {
			return fmt.Sprintf("the %s of %s", part, key), records[key].Flip(node.DataDir, part)
		}
	}
	return "no " + kind + " to damage", err
}
