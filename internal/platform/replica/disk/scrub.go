package disk

import (
	"bytes"
	"errors"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// Scrubber reads through a running member's records, a part at a time and round and round. It reads
// the file directly, because etcd's own reads treat some damage as fatal.
type Scrubber struct{ next []byte }

// Scrub checks about so many bytes of the records up to a revision that has been flushed, and returns
// any damage that it finds.
func (s *Scrubber) Scrub(database backend.Backend, flushed int64, budgetBytes int) (damage error) {
	const recordsAtOnce = 256
	defer Survive(func(cause error) { damage = cause })()
	tx := database.ConcurrentReadTx()
	tx.RLock()
	defer tx.RUnlock()
	end := mvcc.RevToBytes(mvcc.Revision{Main: flushed + 1}, mvcc.NewRevBytes())
	for budgetBytes > 0 {
		revisions, records := tx.UnsafeRange(schema.Key, append(s.next, 0), end, recordsAtOnce)
		if len(records) == 0 {
			s.next = nil
			return nil
		}
		for i := 0; i < len(records) && budgetBytes > 0; i++ {
			if bytes.Compare(revisions[i], s.next) <= 0 {
				return errors.New("its records are out of order")
			}
			if err := checkRecord(revisions[i], records[i]); err != nil {
				return err
			}
			s.next, budgetBytes = bytes.Clone(revisions[i]), budgetBytes-len(revisions[i])-len(records[i])
		}
	}
	return nil
}
