package replica_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tieline/internal/host/store"
	"tieline/internal/platform/replica"
)

const noUserFaults = "userfaultfd is not allowed"

func TestADatabaseIsKeptInMemorySoThatNoPageHasToBeReadIn(t *testing.T) {
	const valueBytes = 512 << 10
	room, err := unix.Mmap(-1, 0, 256<<20, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	must(t, err)
	err = unix.Mlock(room)
	must(t, unix.Munmap(room))
	if err != nil {
		t.Skip("this process may not lock enough memory: ", err)
	}
	g := startGroup(t, 1, replica.Hurried)
	only := g.members[0]
	for values := 1; values <= 3; values++ {
		g.put(fmt.Sprint("version", values), strings.Repeat("x", valueBytes))
		if values == 3 {
			must(t, only.Defragment()) // which replaces the file
		}
		eventually(t, func() error {
			mappings, err := os.ReadFile("/proc/self/smaps")
			_, mapping, _ := strings.Cut(string(mappings), filepath.Join(only.DataDir, "member/snap/db")+"\n")
			_, locked, _ := strings.Cut(mapping, "Locked:")
			var lockedKB int
			if _, _ = fmt.Sscan(locked, &lockedKB); lockedKB<<10 < values*valueBytes {
				return errors.Join(err, fmt.Errorf("only %d kB are locked", lockedKB))
			}
			return nil
		})
	}
}

// This is a database that could not be locked in memory. A thread that waits for a page from a disk takes no signal, so Go cannot stop it for a garbage collection. One that
// waits for userfaultfd does, and so the signal is turned off.
func TestAReplicaAnswersThoughAPageOfItsDatabaseCannotBeReadIn(t *testing.T) {
	group := damageable(t, "version", "GODEBUG=asyncpreemptoff=1", "GOMAXPROCS=4", idleVariable+"=1")
	_, err := group[0].callWithin(10*time.Second, "/read-from-hung-pages", "")
	if err != nil && strings.Contains(err.Error(), noUserFaults) {
		t.Skip(err)
	}
	eventually(t, func() error { return group[1].create("later", "1") })
	if err == nil || os.IsTimeout(err) {
		t.Fatalf("the call that met the page did not fail: %v", err)
	}
	if _, err := group[0].callWithin(4*time.Second, "/get/version", ""); err == nil || os.IsTimeout(err) {
		t.Fatalf("a later call did not fail: %v", err)
	}
}

func TestAReplicaCarriesOnOnceThePageHasArrived(t *testing.T) { awaitALatePage(t, "collect") }

// A fault that begins in the middle of a collection can hold up some goroutines and spare the rest. This one holds up only its own.
func TestALastingPageFaultClosesTheConnectionsThoughOtherGoroutinesRun(t *testing.T) {
	awaitALatePage(t, "", "GOGC=off")
}

func awaitALatePage(t *testing.T, collect string, env ...string) {
	only := damageable(t, "version", append(env, "GODEBUG=asyncpreemptoff=1", "GOMAXPROCS=4")...)[0]
	_, err := only.callWithin(time.Minute, "/wait-for-a-late-page", collect)
	if err != nil && strings.Contains(err.Error(), noUserFaults) {
		t.Skip(err)
	}
	if err == nil || os.IsTimeout(err) {
		t.Fatalf("the call that met the page did not fail: %v", err)
	}
	joined := only.timesJoined()
	holder, err := os.ReadFile(filepath.Join(only.DataDir, "holder"))
	must(t, err)
	pid, err := strconv.Atoi(string(holder))
	must(t, err)
	must(t, syscall.Kill(pid, syscall.SIGKILL))
	eventually(t, func() error { return only.create("later", "1") })
	if only.timesJoined() != joined {
		t.Error("it has restarted")
	}
}

// waitForALatePage may collect garbage while a goroutine waits for a page. That arrives when a child ends, which alone
// holds the file that tells of the faults. The child ends with this process too, since its input is then closed.
func waitForALatePage(dataDir string, collect bool) error {
	name := filepath.Join(dataDir, "late-page")
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	defer file.Close()
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	faults, err := hangPages(name)
	if err != nil {
		return err
	}
	holder := exec.Command("cat")
	holder.ExtraFiles = []*os.File{faults}
	_, err = holder.StdinPipe()
	if err = errors.Join(err, holder.Start(), faults.Close()); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dataDir, "holder"), fmt.Append(nil, holder.Process.Pid), 0o600); err != nil {
		return err
	}
	read := make(chan byte, 1)
	go func() { read <- page[0] }()
	for collect && len(read) == 0 {
		runtime.GC()
	}
	return holder.Wait()
}

// readFromHungPages collects garbage while one read waits for a page, and then gives another read a second.
func readFromHungPages(ctx context.Context, r *replica.Replica) error {
	r.Commit()
	var faults *os.File
	err := r.WhileUnused(func() (err error) { // or a read could find the pages empty
		faults, err = hangPages("member/snap/db")
		return err
	})
	if err != nil {
		return err
	}
	spans := []store.Span{store.Key("version")}
	go func() { _, _ = r.Read(context.Background(), spans) }()
	if _, err := faults.Read(make([]byte, 32)); err != nil {
		return err
	}
	runtime.GC()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err = r.Read(ctx, spans)
	runtime.KeepAlive(faults)
	return err
}

// hangPages replaces the mapping of a file by pages that never arrive, and returns a file that tells of each fault.
func hangPages(name string) (*os.File, error) {
	const userModeOnly, version, missingPages, handshake, register = 1, 0xAA, 1, 0xC018AA3F, 0xC020AA00
	fd, _, failure := syscall.Syscall(unix.SYS_USERFAULTFD, userModeOnly, 0, 0)
	if failure != 0 {
		return nil, fmt.Errorf("%s: %w", noUserFaults, failure)
	}
	control := func(request uintptr, words [4]uint64) error {
		if _, _, failure := syscall.Syscall(syscall.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&words))); failure != 0 {
			return fmt.Errorf("%s: %w", noUserFaults, failure)
		}
		return nil
	}
	mappings, err := os.ReadFile("/proc/self/maps")
	if err = errors.Join(err, control(handshake, [4]uint64{version})); err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err != nil || !strings.HasSuffix(line, name+"\n") {
			continue
		}
		const anonymous = syscall.MAP_PRIVATE | syscall.MAP_ANONYMOUS | syscall.MAP_NORESERVE
		if _, _, failure := syscall.Syscall6(syscall.SYS_MMAP, from, to-from, syscall.PROT_READ, anonymous|syscall.MAP_FIXED, 0, 0); failure != 0 {
			return nil, failure
		}
		return os.NewFile(fd, "faults"), control(register, [4]uint64{uint64(from), uint64(to - from), missingPages})
	}
	return nil, fmt.Errorf("%s is not mapped", name)
}
