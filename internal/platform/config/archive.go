package config

import "cmp"

// versionsKept is ten days of a run every 15 minutes.
const versionsKept = 1000

// Archive is where a group's older versions go. Without one they stay in its store.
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
