package connlimit

import "syscall"

// Share returns the given part of the files that this process may have open, up to a ceiling. All
// the shares of a replica's ports add up to less than the whole, which leaves the store its files.
func Share(oneIn, ceiling int) int {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // If it fails, the usual limit stands.
	return int(min(files.Cur/uint64(oneIn), uint64(ceiling)))
}
