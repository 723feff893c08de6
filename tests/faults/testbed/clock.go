package testbed

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// skewVariable names the file from which a daemon of skewed/build reads its clock's error. Others ignore it.
const skewVariable = "TIELINED_SKEW_FILE"

func (n *Node) skewFile() string { return filepath.Join(filepath.Dir(n.Config), "clock-skew") }

// SetClock puts a replica's clock ahead, from now on and through restarts.
func (n *Node) SetClock(ahead time.Duration) error {
	file, err := os.OpenFile(n.skewFile(), os.O_WRONLY|os.O_CREATE, 0o600) // It is mapped, so it must never shrink.
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, ahead), file.Close())
}
