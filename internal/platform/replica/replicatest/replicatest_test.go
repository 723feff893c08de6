package replicatest

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The tests of several packages run at once, and their replicas leave their ports free between restarts.
func TestTwoProcessesAreNeverGivenOneAddress(t *testing.T) {
	const childVariable, addresses = "REPLICATEST_CHILD", 6000
	given := map[string]bool{}
	for range addresses {
		given[FreeAddress(t)] = true
	}
	if os.Getenv(childVariable) != "" {
		for address := range given {
			fmt.Println(address)
		}
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.Output()
	check(t, err)
	theirs := strings.Fields(string(output))
	if len(theirs) < addresses {
		t.Fatalf("the other process was given only %d addresses", len(theirs))
	}
	for _, address := range theirs {
		if given[address] {
			t.Fatalf("both were given %s", address)
		}
	}
}
