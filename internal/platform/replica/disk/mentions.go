package disk

import (
	"bytes"
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"tieline/internal/host/store"
)

// ErrNoTransfer means that a file does not even begin as a transfer does.
var ErrNoTransfer = errors.New("it is not a backup")

// TransferLabel returns the Label of a transfer's log, or "" if it cannot be read.
func TransferLabel(r io.Reader) string {
	log, _, _ := openTransfer(r)
	return log.Label
}

// TransferBears reports whether a transfer has an identity, and whether it has any. An identity is random, so it is
// enough to search for it. That needs no room for a copy, and works on what is left of a damaged transfer.
func TransferBears(r io.Reader, identity []byte) (bears, named bool, err error) {
	log, database, err := openTransfer(r)
	if err != nil || log.Generation == 0 {
		return false, false, ErrNoTransfer
	}
	record := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), store.IdentityKey) // begins a put too
	bears, named = len(identity) > 0 && log.mentions(identity), log.mentions(record)
	overlap := max(len(identity), len(record))
	for more := true; more && !bears; {
		window, end := database.Peek(database.Size())
		bears, named = len(identity) > 0 && bytes.Contains(window, identity), named || bytes.Contains(window, record)
		if more = end == nil; more {
			_, _ = database.Discard(len(window) - overlap) // They are in the buffer.
		}
	}
	return bears, named || bears, nil
}
