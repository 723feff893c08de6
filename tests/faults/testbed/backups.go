package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// BackUp takes a backup of a running replica's group, in place of the one before.
func (c *Cluster) BackUp(node *Node) error { return c.withBackup("backup", node) }

// Restore empties the disks of a group whose replicas are down, and restores its backup at the first.
func (c *Cluster) Restore(group string) error {
	members := c.Members(group)
	for _, node := range members {
		if err := node.Wipe(); err != nil {
			return err
		}
	}
	return c.withBackup("restore", members[0])
}

// ForgetGroup removes the notes by which a group's machines know it.
func (c *Cluster) ForgetGroup(group string) (err error) {
	for _, node := range c.Members(group) {
		err = errors.Join(err, os.RemoveAll(node.trust()+".group"))
	}
	return err
}

func (c *Cluster) withBackup(command string, node *Node) error {
	file := filepath.Join(c.Dir, node.Group()+".backup")
	if output, err := exec.Command(c.daemon, command, node.Config, file).CombinedOutput(); err != nil {
		return fmt.Errorf("tielined %s: %w\n%s", command, err, output)
	}
	return nil
}
