package testbed

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
)

// Wipe empties the disk of a node that is down.
func (n *Node) Wipe() error {
	return errors.Join(os.RemoveAll(n.DataDir), os.Mkdir(n.DataDir, 0o700))
}

// Snapshot copies a running node's disk at one instant, replacing any earlier copy of that name.
func (c *Cluster) Snapshot(node *Node, name string) error {
	c.Pause(node)
	defer c.Resume(node)
	return errors.Join(replace(node.DataDir+"."+name, node.DataDir), node.KeepTrust(name))
}

// KeepTrust makes a node's present trust file that of a snapshot.
func (n *Node) KeepTrust(name string) error { return replace(n.trust()+"."+name, n.trust()) }

func (n *Node) trust() string { return filepath.Join(filepath.Dir(n.Config), "trust.json") }

// RollBack swaps the disk of a node that is down for a snapshot, trust file and all.
func (n *Node) RollBack(name string) error {
	return errors.Join(replace(n.DataDir, n.DataDir+"."+name), replace(n.trust(), n.trust()+"."+name))
}

func replace(old, with string) error {
	if err := os.RemoveAll(old); err != nil {
		return err
	}
	if output, err := exec.Command("cp", "-a", "--sparse=always", with, old).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, output)
	}
	return nil
}

// Corrupt damages one file of the store on the disk of a node that is down, and one that it has archived, and says how.
func (n *Node) Corrupt(random *rand.Rand) (string, error) {
	files, err := n.filesInUse()
	if err != nil || len(files) == 0 {
		return "nothing to damage", err
	}
	damage, err := corrupt(files[random.IntN(len(files))], random)
	if archived, _ := filepath.Glob(filepath.Join(n.DataDir, "archive", "*", "*", "*.gz")); err == nil && len(archived) > 0 {
		more, err := corrupt(archived[random.IntN(len(archived))], random)
		return damage + ", and " + more, err
	}
	return damage, err
}

func corrupt(path string, random *rand.Rand) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	used := len(bytes.TrimRight(content, "\x00")) // The rest is only preallocated.
	if used == 0 {
		return "deleted " + filepath.Base(path), os.Remove(path)
	}
	at := random.IntN(used)
	var damage string
	switch random.IntN(4) {
	case 0:
		return "deleted " + filepath.Base(path), os.Remove(path)
	case 1:
		damage, content = "truncated", content[:at]
	case 2:
		damage = "zeroed a block of"
		clear(content[at:min(at+4096, used)])
	case 3:
		damage = "flipped 32 bits of"
		for range 32 {
			content[random.IntN(used)] ^= 1 << random.IntN(8)
		}
	}
	return damage + " " + filepath.Base(path), os.WriteFile(path, content, 0o600)
}

func (n *Node) filesInUse() (files []string, err error) {
	err = filepath.WalkDir(n.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if path == filepath.Join(n.DataDir, "archive") {
			return fs.SkipDir
		} else if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if len(bytes.TrimRight(content, "\x00")) > 0 {
			files = append(files, path)
		}
		return err
	})
	return files, err
}
