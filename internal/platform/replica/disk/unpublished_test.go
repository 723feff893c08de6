package disk

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAMarkOfNoVersionThatCannotBeRemovedDoesNotCount(t *testing.T) {
	d, _ := founded(t)
	if _, err := d.markPath(); err != nil {
		t.Skip("this machine can keep no marks: ", err)
	}
	d.MarkUnpublished()
	if !d.Unpublished() {
		t.Fatal("the mark does not count though it can be removed")
	}
	var counts bool
	mounted := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, and its mounts with it.
		err := unix.Unshare(unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/dev/shm", "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, "")
		}
		counts = d.Unpublished()
		mounted <- err
	}()
	err := <-mounted
	must(t, d.DiscardUnpublished())
	if err != nil {
		t.Skip("this user cannot make /dev/shm read-only: ", err)
	}
	if counts {
		t.Error("the mark counts, so the first version would wait for its removal for ever")
	}
}

func TestAMarkOfNoVersionEndsThoughItsFolderHasBecomeReadOnly(t *testing.T) {
	d, _ := founded(t)
	if _, err := d.markPath(); err != nil {
		t.Skip("this machine can keep no marks: ", err)
	}
	d.MarkUnpublished()
	if !d.Unpublished() {
		t.Fatal("the mark does not count though it can be removed")
	}
	var discarded error
	mounted := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, and its mounts with it.
		err := unix.Unshare(unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/dev/shm", "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, "")
		}
		discarded = d.DiscardUnpublished()
		mounted <- err
	}()
	err := <-mounted
	outlasts := d.Unpublished()
	must(t, d.DiscardUnpublished())
	if err != nil {
		t.Skip("this user cannot make /dev/shm read-only: ", err)
	}
	if discarded != nil {
		t.Error("the first version cannot be stored: ", discarded)
	}
	if outlasts {
		t.Error("a later life would take an older disk for a new one")
	}
}
