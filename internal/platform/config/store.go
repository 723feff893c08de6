package config

import (
	"cmp"
	"fmt"
)

const (
	// defaultQuotaMiB is the largest that etcd advises.
	defaultQuotaMiB = 8 << 10
	mostQuotaMiB    = 64 << 10
)

// Store bounds a replica's database. Give every replica of a group the same.
type Store struct {
	QuotaMiB float64 `json:"quota_mib,omitempty"`
}

// QuotaBytes is the size at which the group stops taking new runs.
func (s Store) QuotaBytes() int64 { return int64(cmp.Or(s.QuotaMiB, defaultQuotaMiB) * (1 << 20)) }

func (s Store) check() error {
	if s.QuotaMiB < 0 || s.QuotaMiB > mostQuotaMiB {
		return fmt.Errorf("store.quota_mib: must be above 0 and at most %d, not %v", mostQuotaMiB, s.QuotaMiB)
	}
	return nil
}
