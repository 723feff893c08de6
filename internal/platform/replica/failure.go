package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// failedVariable tells a process that it is the successor of one that failed.
const failedVariable = "TIELINED_RESTARTED"

// openingVariable tells it how long it may take to open its database, if the other took too long.
const openingVariable = "TIELINED_OPENING"

// RestartInPlace has the process run itself again, under the same process ID,
// where etcd would have ended it: on a full or failing disk, say. Without this
// option the replica panics.
func RestartInPlace(s *settings) {
	_, s.failedBefore = os.LookupEnv(failedVariable)
	if patience, err := time.ParseDuration(os.Getenv(openingVariable)); err == nil {
		s.openedWithin = patience
	}
	s.abort = Restart
}

// ExitOnceStopping follows RestartInPlace. Once ctx has ended, a failure ends the process, since its
// successor would know nothing of the request to stop.
func ExitOnceStopping(ctx context.Context) Option {
	return func(s *settings) {
		restart := s.abort
		s.abort = func(cause error) {
			if ctx.Err() != nil {
				os.Exit(1)
			}
			restart(cause)
		}
	}
}

// Restart runs this program again in place of the process. It does not return.
func Restart(cause error) {
	program, err := os.Executable()
	if err == nil {
		err = errors.Join(os.Setenv(failedVariable, "1"), os.Setenv(openingVariable, nextOpening(cause)))
	}
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	panic(errors.Join(cause, err))
}

func nextOpening(cause error) string {
	if slow := (slowOpening{}); errors.As(cause, &slow) {
		return (2 * slow.allowed).String()
	}
	return ""
}

// fail does not return.
func (r *Replica) fail(cause error) {
	r.log.Error("the replica must start again", "cause", cause)
	r.settings.abort(cause)
}

// etcdLogger passes etcd's warnings to log, and its fatal errors to fail.
func etcdLogger(log *slog.Logger, fail func(error)) *zap.Logger {
	warnings := zap.LevelEnablerFunc(func(level zapcore.Level) bool { return zap.WarnLevel <= level && level < zap.PanicLevel })
	// An absent peer causes the same warning many times a second, so those are
	// sampled. Fatal messages must not be: zap ends the process for one it drops.
	return zap.New(zapcore.NewTee(
		zapcore.NewSamplerWithOptions(etcdCore{LevelEnabler: warnings, log: log}, time.Minute, 2, 0),
		etcdCore{LevelEnabler: zap.PanicLevel, fail: fail},
	))
}

type etcdCore struct {
	zapcore.LevelEnabler
	log  *slog.Logger
	fail func(error)
}

func (c etcdCore) With([]zapcore.Field) zapcore.Core { return c }
func (c etcdCore) Sync() error                       { return nil }

func (c etcdCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	// Its limit is our quota plus a reserve, and so always above what it advises.
	if !c.Enabled(entry.Level) || entry.Message == "quota exceeds the maximum value" {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c etcdCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	details := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(details)
	}
	if entry.Level < zap.PanicLevel {
		c.log.Warn("etcd: "+entry.Message, "details", details.Fields)
		return nil
	}
	c.fail(fmt.Errorf("etcd: %s %v", entry.Message, details.Fields))
	return nil
}
