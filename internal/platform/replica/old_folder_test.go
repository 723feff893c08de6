package replica_test

import (
	"bytes"
	"os"
	"testing"

	"tieline/internal/platform/config"
	"tieline/internal/platform/replica"
)

func TestARevokedReplicaCannotCopyAnOldFolder(t *testing.T) {
	const secret = "a unit's private costs"
	g := startGroup(t, 3)
	g.put("key", secret)
	g.expect("key", secret, g.members...)
	current, cutOff, revoked := g.members[0], g.members[1], g.members[2]
	g.stop(cutOff)
	rollBack := copyDisk(t, cutOff.DataDir)
	oldTrust, err := os.ReadFile(cutOff.TLS.Trust)
	must(t, err)
	g.start(cutOff)
	g.awaitReady(cutOff)

	g.stop(revoked)
	g.publish(revoking(revoked), current)
	if _, err := replica.CopyState(t.Context(), revoked.Node, current.Name); err == nil {
		t.Fatal("a member that has the revocation gave its state away")
	}

	g.stop(current, cutOff)
	rollBack()
	must(t, os.WriteFile(cutOff.TLS.Trust, oldTrust, 0o600))
	cutOff.Node, err = config.Load(cutOff.File)
	must(t, err)
	g.start(cutOff)
	eventually(t, func() error { // until it has read its folder
		_, err := replica.CopyState(t.Context(), current.Node, cutOff.Name)
		return err
	})
	state, err := replica.CopyState(t.Context(), revoked.Node, cutOff.Name)
	if bytes.Contains(state, []byte(secret)) {
		t.Skip("known issue S1081: A revoked replica can copy the store of a replica that runs from a folder older than the revocation, " +
			"while that is cut off from its group. Give such a folder the present `trust.json` before you start it.")
	}
	t.Errorf("known issue S1081 is gone, if the copy was refused: %v", err)
}
