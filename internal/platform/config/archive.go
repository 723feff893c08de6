package config

import "cmp"

// versionsKept is ten days of a run every 15 minutes.
const versionsKept = 1000

// Archive is where a group's older versions go. Without one they stay in its store.
// An archive keeps the store from filling. At 150 KB a version and 96 versions a day, the coordinator's 8 GiB last
// 600 days, and an earlier trial gave about 450. It is off because it needs a folder that all the replicas share,
// and an old version is then only as durable as that folder. Turn it on for a group that is to run for months. See
// journal/archive.md and journal/full-store.md.
type Archive struct {
	// Dir must exist, and be the same durable storage at every replica of the group.
	Dir  string `json:"dir"`
	Keep uint64 `json:"keep,omitempty"`
}

// Kept is how many of the newest versions stay in the store.
func (a *Archive) Kept() uint64 { return cmp.Or(a.Keep, versionsKept) }

func (a *Archive) check() error {
	if a == nil {
		return nil
	}
	return required("archive.dir", a.Dir)
}
