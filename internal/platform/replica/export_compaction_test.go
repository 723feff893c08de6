package replica

import (
	"hash/crc32"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// Revision returns that of the last write.
func (r *Replica) Revision() int64 { return r.etcd.Load().server.KV().Rev() }

// LastCompaction returns its revision, and how many bytes it is proven to have read. etcd keeps a checksum of
// what a compaction reads. The proof is that all records up to that revision have the same one.
func (r *Replica) LastCompaction() (revision int64, readBytes int) {
	server := r.etcd.Load().server
	finished := server.KV().HashStorage().Hashes()
	if len(finished) == 0 {
		return 0, 0
	}
	last, sum := finished[len(finished)-1], crc32.New(crc32.MakeTable(crc32.Castagnoli))
	sum.Write(schema.Key.Name())
	server.Backend().ForceCommit()
	tx := server.Backend().ConcurrentReadTx()
	defer tx.RUnlock()
	_ = tx.UnsafeForEach(schema.Key, func(key, record []byte) error {
		if mvcc.BytesToRev(key).Main <= last.Revision {
			sum.Write(key)
			sum.Write(record)
			readBytes += len(record)
		}
		return nil
	})
	if sum.Sum32() != last.Hash {
		return last.Revision, 0
	}
	return last.Revision, readBytes
}
