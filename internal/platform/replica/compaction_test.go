package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tieline/internal/platform/replica"
)

func TestTheUpkeepAfterASmallWriteDoesNotReadTheWholeStore(t *testing.T) {
	const storedBytes, tries = 4 << 20, 5
	g := startGroup(t, 1, replica.Hurried)
	only := g.members[0]
	readAfter := func(key, value string) (readBytes int) {
		eventually(t, func() error {
			_, err := only.Write(t.Context(), put(key, value))
			return err
		})
		written := only.Revision()
		eventually(t, func() error {
			var compacted int64
			if compacted, readBytes = only.LastCompaction(); compacted < written {
				return errors.New("the history has not been compacted")
			}
			return nil
		})
		return readBytes
	}
	readAfter("old version", strings.Repeat("v", storedBytes))
	for try := range tries { // The replica's own writes can spoil a proof, by replacing a record.
		if read := readAfter(fmt.Sprint("round/", try), "1"); read >= storedBytes {
			t.Fatalf("%d bytes were read after a write of one", read)
		}
	}
}
