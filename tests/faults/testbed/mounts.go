package testbed

import (
	"errors"
	"os"
	"path/filepath"
)

// A link stands in for a mount. It leads to the group's archive, or else to a folder of the replica's own.
const mountLink, mountPoint = "archive", "mount-point"

func (c *Cluster) addMountPoint(node *Node) error {
	return errors.Join(
		os.Mkdir(filepath.Join(filepath.Dir(node.Config), mountPoint), 0o700),
		os.MkdirAll(c.folderOf("archive", node.Group()), 0o700),
		c.UnmountArchive(node),
		EditJSON(node.Config, func(config map[string]any) { config["archive"].(map[string]any)["dir"] = mountLink }),
	)
}

// MountArchive hides whatever the replicas have written to their mount points. It needs UnmountedArchive.
func (c *Cluster) MountArchive(nodes ...*Node) (err error) {
	for _, node := range nodes {
		archive, bad := filepath.Abs(c.folderOf("archive", node.Group()))
		err = errors.Join(err, bad, node.linkArchive(archive))
	}
	return err
}

// UnmountArchive leaves each replica with a folder that no other can see.
func (c *Cluster) UnmountArchive(nodes ...*Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.linkArchive(mountPoint))
	}
	return err
}

func (n *Node) linkArchive(target string) error {
	link := filepath.Join(filepath.Dir(n.Config), mountLink)
	return errors.Join(os.Symlink(target, link+".new"), os.Rename(link+".new", link))
}
