package nemesis

import (
	"errors"
	"math/rand/v2"
	"time"

	"tieline/tests/faults/load"
)

// diskStories are told only by name.
var diskStories = []story{
	{"hung-leader-disk", (*Nemesis).hungLeaderDisk},
	{"hung-follower-disks", (*Nemesis).hungFollowerDisks},
	{"absent-archive", (*Nemesis).absentArchive},
}

var hangDisk = injury{"hung disk", func(b *blow) (func(), error) { return b.cluster.HangDisks(b.victims...) }}

// longerThanAReply lets a reply that waits for a hung disk be late.
const longerThanAReply = 8 * time.Second

// hungLeaderDisk hangs the disk of each group's leader in turn, until a new run has committed without it.
func (n *Nemesis) hungLeaderDisk(random *rand.Rand, _ int) error {
	for _, group := range n.cluster.Groups() {
		load.Sleep(n.ctx, load.Between(random, 0, 2*time.Second))
		s := strike{injury: hangDisk, victims: n.byRank(group)[:1], leader: true}
		if err := n.during(random, s, n.outlastReplies); err != nil {
			return err
		}
		if err := n.recovered(); err != nil {
			return err
		}
	}
	return nil
}

// hungFollowerDisks hangs the disk of one follower in every group at once.
func (n *Nemesis) hungFollowerDisks(random *rand.Rand, _ int) error {
	s := strike{injury: hangDisk}
	for _, group := range n.cluster.Groups() {
		s.victims = append(s.victims, load.Pick(random, n.byRank(group)[1:]))
	}
	return n.during(random, s, n.outlastReplies)
}

func (n *Nemesis) outlastReplies() error {
	return errors.Join(n.wait(longerThanAReply), n.load.AwaitCommit())
}

var unmount = injury{"archive unmounted", func(b *blow) (func(), error) {
	// A failure to mount it again shows as versions that are never served.
	return func() { _ = b.cluster.MountArchive(b.victims...) }, b.cluster.UnmountArchive(b.victims...)
}}

// absentArchive lets enough versions commit for each group to want its archive, first while no machine has
// mounted it, and in later tellings while the leaders' have not. It needs a day of operation.
func (n *Nemesis) absentArchive(random *rand.Rand, telling int) error {
	s := strike{injury: unmount, victims: n.cluster.Replicas()}
	if telling > 0 {
		s.victims, s.leader = nil, true
		for _, group := range n.cluster.Groups() {
			s.victims = append(s.victims, n.byRank(group)[0])
		}
	}
	return errors.Join(n.during(random, s, n.awaitManyCommits), n.awaitManyCommits())
}

func (n *Nemesis) awaitManyCommits() (err error) {
	for i := 0; err == nil && i < 6; i++ {
		err = n.load.AwaitCommit()
	}
	return err
}
