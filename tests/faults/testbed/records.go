package testbed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"tieline/internal/platform/replica/disk/disktest"
)

// kindOf is the first part of a key, or the first two of one of the replica's own. An identifier may follow.
func kindOf(key string) string {
	kind, rest, _ := strings.Cut(key, "/")
	if kind == "replica" {
		return kind + "/" + kindOf(rest)
	}
	return kind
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

// AnyPart draws a record's value half of the time, since most of a database is values.
func AnyPart(random *rand.Rand) disktest.Part {
	if random.IntN(2) == 0 {
		return disktest.Parts[random.IntN(len(disktest.Parts))]
	}
	return disktest.Value
}

// TheValue always draws that.
func TheValue(*rand.Rand) disktest.Part { return disktest.Value }

// A Draw chooses the part of a record to damage.
type Draw func(*rand.Rand) disktest.Part

// FlipBit changes one bit of the last record of a kind in a running replica's database, and says which.
func (c *Cluster) FlipBit(node *Node, kind string, part disktest.Part) (string, error) {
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
