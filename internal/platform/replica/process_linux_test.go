package replica_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/connlimit"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/disk/disktest"
	"tieline/internal/platform/replica/replicatest"
)

// These tests kill and pause real processes: this program, run again as a
// replica with a key-value API over plain HTTP.

const (
	configVariable   = "REPLICA_TEST_CONFIG"
	hurryVariable    = "REPLICA_TEST_HURRY"
	tmpfsVariable    = "REPLICA_TEST_TMPFS"
	readOnlyVariable = "REPLICA_TEST_READ_ONLY"
	idleVariable     = "REPLICA_TEST_IDLE"
)

func TestMain(m *testing.M) {
	if file := os.Getenv(configVariable); file != "" {
		log.Fatal(serve(file))
	}
	m.Run()
}

func serve(file string) error {
	node, err := config.Load(file)
	if err != nil {
		return err
	}
	if size := os.Getenv(tmpfsVariable); size != "" {
		mounted := syscall.Mount("tmpfs", node.DataDir, "tmpfs", 0, "size="+size)
		if err := errors.Join(mounted, replica.Found(node), os.Unsetenv(tmpfsVariable)); err != nil {
			return err
		}
	}
	if os.Getenv(readOnlyVariable) != "" {
		bound := syscall.Mount(node.DataDir, node.DataDir, "", syscall.MS_BIND, "")
		if err := errors.Join(bound, syscall.Mount("", node.DataDir, "", syscall.MS_REMOUNT|syscall.MS_BIND|syscall.MS_RDONLY, "")); err != nil {
			return err
		}
	}
	replica.RefuseCallsWhileFrozen()
	options := []replica.Option{replica.RestartInPlace}
	if os.Getenv(hurryVariable) != "" {
		options = append(options, replica.Hurried)
	}
	if os.Getenv(idleVariable) != "" {
		options = append(options, replica.Idle)
	}
	r, err := replica.Start(node, slog.With("node", node.Name), options...)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	handle := func(pattern string, serve func(ctx context.Context, key string, body []byte) ([]byte, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, request *http.Request) {
			body, err := io.ReadAll(request.Body)
			if err == nil {
				body, err = serve(request.Context(), request.PathValue("key"), body)
			}
			if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			_, _ = w.Write(body)
		})
	}
	handle("/create/{key...}", func(ctx context.Context, key string, value []byte) ([]byte, error) {
		change := put(key, string(value))
		change.If = append(change.If, store.Absent(key))
		_, err := r.Write(ctx, change)
		return nil, err
	})
	handle("/put/{key...}", func(ctx context.Context, key string, value []byte) ([]byte, error) {
		_, err := r.Write(ctx, put(key, string(value)))
		return nil, err
	})
	handle("/put-if-one/{key...}", func(ctx context.Context, keys string, _ []byte) ([]byte, error) {
		compared, written, _ := strings.Cut(keys, "/")
		change := put(written, "yes")
		change.If = []store.Condition{store.Exists(compared), {Key: compared, Exists: true, Value: []byte("1")}}
		_, err := r.Write(ctx, change)
		return nil, err
	})
	handle("/rewrite/{key}", func(ctx context.Context, times string, _ []byte) (_ []byte, err error) {
		for n, _ := strconv.Atoi(times); n > 0 && err == nil; n-- {
			_, err = r.Write(ctx, put("rewritten", ""))
		}
		return nil, err
	})
	handle("/get/{key...}", func(ctx context.Context, key string, _ []byte) (value []byte, err error) {
		err = store.Read(ctx, r, store.Bytes(key, &value))
		return value, err
	})
	handle("/names/{key...}", func(ctx context.Context, prefix string, _ []byte) ([]byte, error) {
		var names []string
		err := store.Read(ctx, r, store.Names(prefix, &names))
		return []byte(strings.Join(names, " ")), err
	})
	handle("/damage-root-and-read-storage-version", func(context.Context, string, []byte) ([]byte, error) {
		return nil, r.ReadStorageVersionAfter(func() error { return flipRootPageNumber(node.DataDir) })
	})
	handle("/read-from-hung-pages", func(ctx context.Context, _ string, _ []byte) ([]byte, error) { return nil, readFromHungPages(ctx, r) })
	handle("/wait-for-a-late-page", func(_ context.Context, _ string, collect []byte) ([]byte, error) {
		return nil, waitForALatePage(node.DataDir, len(collect) > 0)
	})
	handle("/flip/{key...}", func(_ context.Context, key string, part []byte) ([]byte, error) {
		return nil, r.BetweenCommits(func() error { return disktest.Flip(node.DataDir, key, disktest.Part(part)) })
	})
	handle("/make-cycle/{key}", func(_ context.Context, child string, _ []byte) ([]byte, error) {
		r.Commit()
		index, _ := strconv.Atoi(child)
		return nil, r.BetweenCommits(func() error { return disktest.MakeCycle(node.DataDir, index) })
	})
	handle("/walk", func(context.Context, string, []byte) ([]byte, error) { return nil, r.WalkRecords() })
	handle("/stored/{key...}", func(_ context.Context, key string, _ []byte) (record []byte, err error) {
		err = r.BetweenCommits(func() error {
			records, err := disktest.Records(node.DataDir)
			if record = fmt.Append(nil, records[key]); records[key].Key == "" {
				return errors.Join(fmt.Errorf("the file has no record of %q", key), err)
			}
			return err
		})
		return record, err
	})
	handle("/commit", func(context.Context, string, []byte) ([]byte, error) { r.Commit(); return nil, nil })
	handle("/leader", func(context.Context, string, []byte) ([]byte, error) {
		leader, _ := r.Leader()
		return []byte(leader.Name), nil
	})
	// This is the daemon's kind of socket. Go's own is multipath TCP where the kernel offers that, which a frozen replica does not close.
	listener, err := connlimit.Bind(node.Listen.API)
	if err != nil {
		return err
	}
	return http.Serve(listener, mux)
}

type process struct {
	replicatest.Member
	t       testing.TB
	command *exec.Cmd
	env     []string
}

func processes(t testing.TB, size int) []*process {
	var all []*process
	for _, m := range replicatest.Coordinator(t, identitytest.New(t), size) {
		p := &process{Member: m, t: t}
		t.Cleanup(p.kill)
		all = append(all, p)
	}
	return all
}

func (p *process) prepare() *exec.Cmd {
	p.command = exec.Command(os.Args[0])
	p.command.Env = slices.Concat(os.Environ(), p.env, []string{configVariable + "=" + p.File})
	kept, err := os.OpenFile(p.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(p.t, err)
	p.t.Cleanup(func() { p.kill(); _ = kept.Close() })
	p.command.Stderr = io.MultiWriter(p.t.Output(), kept)
	// It needs a process group of its own. When a group is orphaned, which another test can cause, the
	// kernel wakes its paused members with SIGHUP and SIGCONT: see _exit(2).
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return p.command
}

func (p *process) start() { must(p.t, p.prepare().Start()) }

// kill also checks that the process had not ended by itself.
func (p *process) kill() {
	if p.command == nil || p.command.Process == nil {
		return
	}
	_ = p.command.Process.Kill()
	if err := p.command.Wait(); err == nil || err.Error() != "signal: killed" {
		p.t.Errorf("%s ended by itself: %v", p.Name, err)
	}
	p.command = nil
}

func (p *process) call(path, value string) (string, error) {
	return p.callWithin(2*time.Second, path, value)
}

func (p *process) callWithin(limit time.Duration, path, value string) (string, error) {
	client := http.Client{Timeout: limit}
	response, err := client.Post("http://"+p.Listen.API+path, "text/plain", strings.NewReader(value))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(string(body))
	}
	return string(body), err
}

func (p *process) create(key, value string) error {
	_, err := p.call("/create/"+key, value)
	return err
}

// count returns how many keys have the prefix.
func (p *process) count(prefix string) (int, error) {
	names, err := p.call("/names/"+prefix, "")
	return len(strings.Fields(names)), err
}

func (p *process) awaitCount(prefix string) (n int) {
	p.t.Helper()
	eventually(p.t, func() (err error) {
		n, err = p.count(prefix)
		return err
	})
	return n
}

func TestAFullDiskGivesErrorsUntilSpaceReturns(t *testing.T) {
	t.Parallel()
	p := processes(t, 1)[0]
	command := p.prepare()
	command.Env = append(command.Env, tmpfsVariable+"=80m")
	command.SysProcAttr.Unshareflags = syscall.CLONE_NEWNS // the mount ends with the process
	if err := command.Start(); errors.Is(err, syscall.EPERM) {
		t.Skip("a small disk needs the right to mount")
	}
	p.awaitCount("plan/")
	ballast := fmt.Sprintf("/proc/%d/root%s/ballast", command.Process.Pid, p.DataDir)
	if err := os.WriteFile(ballast, make([]byte, 80<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk: %v", err)
	}

	plan, acknowledged := strings.Repeat("x", 256<<10), 0
	eventually(t, func() error {
		err := p.create(fmt.Sprint("plan/", acknowledged), plan)
		if err == nil {
			acknowledged++
			return errors.New("the disk still takes writes")
		}
		if strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
			return nil
		}
		return err
	})
	must(t, os.Remove(ballast))
	if n := p.awaitCount("plan/"); n < acknowledged {
		t.Fatalf("%d plans remain of %d acknowledged", n, acknowledged)
	}
	eventually(t, func() error { return p.create("after", plan) })
}

func TestAValueThatRotsUnderARunningReplicaIsReplaced(t *testing.T) {
	t.Parallel()
	group := processes(t, 3)
	for _, p := range group {
		p.start()
	}
	victim := group[0]
	eventually(t, func() error { return victim.create("version", marker) })
	eventually(t, func() error { // once the value has reached the file
		database, err := os.OpenFile(filepath.Join(victim.DataDir, "member/snap/db"), os.O_RDWR, 0)
		must(t, err)
		defer database.Close()
		content, err := io.ReadAll(io.LimitReader(database, 1<<20))
		must(t, err)
		_, err = database.WriteAt([]byte("X"), int64(bytes.Index(content, []byte(marker))))
		return err
	})
	eventually(t, func() error {
		value, err := victim.call("/get/version", "")
		if err == nil && value != marker {
			t.Fatalf("served %q", value)
		}
		return err
	})
}

var (
	faults    = flag.Int("faults", 12, "how many faults each group of processes suffers")
	faultSeed = flag.Uint64("fault-seed", 1, "the seed that picks them")
)

// One client creates keys 0, 1, 2, ... at any member, while others count them at
// every member. No count may be below what was acknowledged before it was asked.
func TestNoAcknowledgedWriteIsLostUnderFaults(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			t.Parallel()
			group := processes(t, size)
			for _, p := range group {
				p.start()
			}
			var acknowledged atomic.Int64
			stop := repeat(append(counters(group, &acknowledged), func() {
				if group[rand.IntN(size)].create(fmt.Sprint("key/", acknowledged.Load()), marker) == nil {
					acknowledged.Add(1)
				}
			}))
			defer stop()

			random := rand.New(rand.NewPCG(*faultSeed, uint64(size)))
			for range *faults {
				injectFault(t, group, random)
				for _, p := range group {
					p.awaitCount("none/")
				}
			}
			t.Logf("%d writes acknowledged", acknowledged.Load())
		})
	}
}

func counters(group []*process, acknowledged *atomic.Int64) (loops []func()) {
	for _, p := range group {
		loops = append(loops, func() {
			floor := acknowledged.Load()
			if n, err := p.count("key/"); err == nil && int64(n) < floor {
				p.t.Errorf("%s counts %d keys after %d were acknowledged", p.Name, n, floor)
			}
			time.Sleep(30 * time.Millisecond)
		})
	}
	return loops
}

func repeat(loops []func()) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	for _, loop := range loops {
		running.Go(func() {
			for ; !stopped.Load(); time.Sleep(5 * time.Millisecond) {
				loop()
			}
		})
	}
	return func() { stopped.Store(true); running.Wait() }
}

// injectFault kills any number of members and harms the disks of a minority. It
// may pause another meanwhile, and kills some again while they rejoin.
func injectFault(t *testing.T, group []*process, random *rand.Rand) {
	pause := func(most time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(most)))) }
	var killed []*process
	order := random.Perm(len(group))
	for _, i := range order[:1+random.IntN(len(group))] {
		killed = append(killed, group[i])
	}
	var strikes []func()
	for _, p := range killed[:min(len(killed), len(group)/2)] {
		name := []string{"intact", "wiped", "rolled back", "rolled back", "db overwritten"}[random.IntN(5)]
		strike := harms[name](t, p.DataDir)
		strikes = append(strikes, func() {
			// A member that is killed while it joins may have no database in place to overwrite.
			if found, _ := filepath.Glob(filepath.Join(p.DataDir, "member/snap/db")); len(found) > 0 || name != "db overwritten" {
				strike()
			}
		})
	}
	pause(300 * time.Millisecond)
	if len(killed) < len(group) && random.IntN(2) == 0 {
		paused := group[order[len(killed)]].command.Process
		must(t, paused.Signal(syscall.SIGSTOP))
		defer paused.Signal(syscall.SIGCONT)
	}
	for _, p := range killed {
		p.kill()
		pause(100 * time.Millisecond)
	}
	for _, strike := range strikes {
		strike()
	}
	for _, p := range killed {
		p.start()
	}
	for range random.IntN(4) {
		pause(150 * time.Millisecond)
		p := killed[random.IntN(len(killed))]
		p.kill()
		p.start()
	}
	pause(2 * time.Second)
}
