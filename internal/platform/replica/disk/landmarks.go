package disk

import (
	"hash/crc32"
	"maps"
	"slices"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"tieline/internal/platform/replica/rejoin"
)

// landmarkRevisions keeps a report to a few kilobytes.
const landmarkRevisions = 64

// Landmarks reads those of an image that has passed inspection. They are nil if it has an identity, or no records.
func (i Image) Landmarks() (*rejoin.Landmarks, error) {
	if identity, err := i.StoredIdentity(); err != nil || identity != nil || i.Database == "" {
		return nil, err
	}
	type landmark struct {
		revision int64
		sum      uint32
	}
	standing := map[string]landmark{}
	err := i.read(func(tx *bolt.Tx) error {
		return forEachRecord(tx, func(revision []byte, record *mvccpb.KeyValue) error {
			standing[string(record.Key)] = landmark{record.ModRevision, crc32.Update(crc32.ChecksumIEEE(record.Key), crc32.IEEETable, record.Value)}
			if mvcc.IsTombstone(revision) {
				delete(standing, string(record.Key))
			}
			return nil
		})
	})
	if err != nil || len(standing) == 0 {
		return nil, err
	}
	records := map[int64][]uint32{}
	for _, each := range standing {
		records[each.revision] = append(records[each.revision], each.sum)
	}
	for _, revision := range slices.Sorted(maps.Keys(records))[min(len(records), landmarkRevisions):] {
		delete(records, revision)
	}
	return &rejoin.Landmarks{Applied: i.Log.Base.Index, Records: records}, nil
}
