package testbed

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// BackUp takes a backup of a running replica's group, in place of the one before.
func (c *Cluster) BackUp(node *Node) error { return c.withBackup("backup", node, nil) }

// Restore empties the disks of a group whose replicas are down, and restores its backup at the first.
func (c *Cluster) Restore(group string) error {
	members := c.Members(group)
	for _, node := range members {
		if err := node.Wipe(); err != nil {
			return err
		}
	}
	keys, err := c.partysKeys(group) // The replica may have been enrolled again since.
	if err != nil {
		return err
	}
	return c.withBackup("restore", members[0], keys, "--key=-")
}

func (c *Cluster) partysKeys(group string) (keys []byte, err error) {
	paths, err := filepath.Glob(filepath.Join(c.Party(group), "ca*.key"))
	for _, path := range paths {
		key, failed := os.ReadFile(path)
		keys, err = append(keys, key...), errors.Join(err, failed)
	}
	return keys, err
}

// ForgetGroup removes the notes by which a group's machines know it.
func (c *Cluster) ForgetGroup(group string) (err error) {
	for _, node := range c.Members(group) {
		err = errors.Join(err, os.RemoveAll(node.trust()+".group"))
	}
	return err
}

func (c *Cluster) withBackup(command string, node *Node, input []byte, options ...string) error {
	file := filepath.Join(c.Dir, node.Group()+".backup")
	process := exec.Command(c.daemon, append([]string{command, node.Config, file}, options...)...)
	process.Stdin = bytes.NewReader(input)
	if output, err := process.CombinedOutput(); err != nil {
		return fmt.Errorf("tielined %s: %w\n%s", command, err, output)
	}
	return nil
}
