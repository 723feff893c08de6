package daemon_test

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"tieline/internal/serve/daemon"
)

func TestALogThatHangsHoldsNobodyUp(t *testing.T) {
	written, hung := io.Pipe()
	defer written.Close()
	log := daemon.Unblocked(hung)
	for i := range 10_000 {
		fmt.Fprintln(log, i)
	}
	lines := bufio.NewScanner(written)
	for i := range 1000 {
		if lines.Scan(); lines.Text() != fmt.Sprint(i) {
			t.Fatalf("line %d is %q", i, lines.Text())
		}
	}
}
