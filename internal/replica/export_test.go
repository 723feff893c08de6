package replica

import "time"

// Cramped shrinks the store and hurries its upkeep.
func Cramped(quotaBytes int64) Option {
	return func(s *settings) {
		s.quotaBytes, s.slackBytes, s.upkeepInterval = quotaBytes, 1<<20, 200*time.Millisecond
	}
}

// DatabaseBytes returns the size of the database, free pages included.
func (r *Replica) DatabaseBytes() int64 { return r.etcd.Load().server.Backend().Size() }
