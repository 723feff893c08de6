package areafiles

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"tieline/internal/protocol/gzipped"
)

// A client's estimate of a file's size may be a few percent below what the fastest level gives here.
func TestAFileThatIsOnlyJustTooLargeForTheFastestLevelIsTaken(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	document := []byte(`{"demand": [0`)
	for range 1_750_000 {
		document = strconv.AppendFloat(append(document, ", "...), 1000+100*random.Float64(), 'f', 2, 64)
	}
	document = append(document, "]}"...)
	if fast := len(gzipped.Compress(document)); fast <= maxFileGzipBytes {
		t.Fatalf("the fastest level suffices, with %d bytes, so this shows nothing", fast)
	}
	if _, err := pack("areas/north.json", document); err != nil {
		t.Fatal(err)
	}
}
