package config

const (
	// versionsKept is few, since a restart and each compaction read the whole store. At sixty areas they take 130 MB.
	versionsKept = 32
	// versionsKeptIfShared is ten days of a run every 15 minutes, in which a folder that has failed is hardly missed.
	versionsKeptIfShared = 1000
)

// Archive is where a group's older versions go. By default each replica keeps them all in its data_dir.
type Archive struct {
	// Dir is one folder for the whole group instead. It must exist, and be the same durable storage at every replica.
	// That saves all but one of the copies, and they outlive the replicas' disks. It is off because an old version is then
	// only as durable as that folder. Turn it on if there is reliable shared storage. See journal/old-versions-as-files.md.
	Dir  string `json:"dir,omitempty"`
	Keep uint64 `json:"keep,omitempty"`
}

// SharedDir is Dir. Like Kept, it may be asked of nil.
func (a *Archive) SharedDir() string {
	if a == nil {
		return ""
	}
	return a.Dir
}

// Kept is how many of the newest versions stay in the store.
func (a *Archive) Kept() uint64 {
	switch {
	case a != nil && a.Keep > 0:
		return a.Keep
	case a.SharedDir() != "":
		return versionsKeptIfShared
	}
	return versionsKept
}
