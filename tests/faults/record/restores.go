package record

// The kinds of Fault that mark a restore of the coordinator. A backup's span is that of its command.
const (
	Backup  = "backup"
	Restore = "restore of the coordinator"
)

// Confirm tells a restored coordinator that its files are up to date.
const Confirm Op = "confirmation of the files"
