package shelf

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"tieline/internal/protocol/publish/archive"
)

// fetch returns a file's bytes.
type fetch func(path string) ([]byte, error)

// readHere takes a file that can be opened, but not read, for damaged.
func readHere(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, damaged(path, err)
	}
	return content, nil
}

func damaged(path string, cause error) error {
	return fmt.Errorf("%s is %w: %w", path, errDamaged, cause)
}

const (
	// readVariable has this program print a file instead of running main.
	readVariable  = "TIELINED_READ_FILE"
	missingStatus = 3
)

func init() {
	path := os.Getenv(readVariable)
	if path == "" {
		return
	}
	content, err := readHere(path)
	if errors.Is(err, fs.ErrNotExist) {
		os.Exit(missingStatus)
	}
	if err == nil {
		_, err = os.Stdout.Write(content)
	}
	if err != nil {
		fmt.Fprint(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// readInChild ends with the context, since a process that hangs can be killed and a thread cannot.
func readInChild(ctx context.Context, path string) ([]byte, error) {
	child := exec.CommandContext(ctx, "/proc/self/exe") // An upgrade may have replaced the program's file.
	child.Env = append(os.Environ(), readVariable+"="+path)
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // That signal is tied to a thread.
	defer runtime.UnlockOSThread()
	content, err := child.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		if exit.ExitCode() == missingStatus {
			return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ENOENT}
		}
		err = fmt.Errorf("%v %s", exit, exit.Stderr)
	}
	if err != nil {
		return nil, fmt.Errorf("%s could not be read (%v): %w", path, err, archive.ErrShelfHangs)
	}
	return content, nil
}
