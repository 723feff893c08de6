package rejoin_test

import (
	"fmt"
	"strings"
	"testing"

	"tieline/internal/platform/replica/rejoin"
)

func at(state rejoin.State, term, index uint64) *rejoin.Report {
	return &rejoin.Report{State: state, Generation: 1, Term: term, Last: rejoin.Position{Term: term, Index: index}}
}

// The first member of each case is the one that decides; nil is silent.
func TestDecide(t *testing.T) {
	var (
		blank    = &rejoin.Report{State: rejoin.Blank}
		founded  = at(rejoin.Waiting, 1, 1)
		old      = at(rejoin.Waiting, 2, 10)
		current  = at(rejoin.Waiting, 3, 20)
		deposed  = at(rejoin.Waiting, 2, 99)
		follower = at(rejoin.Voting, 3, 20)
		leader   = at(rejoin.Leading, 3, 21)
		restored = &rejoin.Report{State: rejoin.Waiting, Generation: 900, Term: 900, Last: rejoin.Position{Term: 900, Index: 5}}
		resumed  = &rejoin.Report{State: rejoin.Waiting, Generation: 900, Term: 901, Last: rejoin.Position{Term: 901, Index: 6}}
	)
	of := func(identity string, report *rejoin.Report) *rejoin.Report {
		named := *report
		named.Identity = identity
		return &named
	}
	ours, theirs, unnamed := of("ours", old), of("theirs", current), of(rejoin.Unnamed, current)
	fresh := of(rejoin.Unnamed, founded)
	type group = []*rejoin.Report
	for _, c := range []struct {
		name     string
		members  group
		override bool
		want     string
	}{
		{"alone", group{current}, false, "log of a, term 3"},
		{"alone and blank", group{blank}, false, "no member has a readable disk"},
		{"a leader is enough", group{blank, nil, leader}, false, "log of c, term 3"},
		{"a leader of five is enough", group{old, nil, nil, leader, nil}, false, "log of d, term 3"},
		{"a follower is not", group{current, follower, nil}, false, "nor does c"},
		{"nor are three of five", group{current, current, follower, follower, nil}, false, "nor does e"},
		{"one stayed up", group{old, follower, old}, false, "log of b, term 3"},
		{"all cold", group{current, current, current}, false, "log of a, term 3"},
		{"all cold, one wiped", group{blank, old, current}, false, "log of c, term 3"},
		{"a later term beats a longer log", group{deposed, current, old}, false, "log of b, term 3"},
		{"two of five wiped", group{blank, blank, old, old, current}, false, "log of e, term 3"},
		{"two of three wiped", group{blank, blank, current}, false, "disk of a and b lost"},
		{"one gone for good", group{old, current, nil}, true, "log of b, term 3"},
		{"one gone and one wiped", group{blank, current, nil}, true, "disk of a lost"},
		{"two gone", group{current, nil, nil}, true, "nor does b or c"},
		{"founded on one member", group{blank, founded, blank}, false, "log of b, term 1"},
		{"restored on one member", group{current, restored, blank}, false, "log of b, term 900"},
		{"restored beside a running member", group{restored, follower, blank}, false, "b still runs the old group"},
		{"restored beside a working group", group{restored, follower, leader}, false, "log of c, term 3"},
		{"a disk from before the restore", group{current, resumed, resumed}, false, "log of b, term 901"},
		{"two disks from before the restore", group{current, current, resumed}, false, "disk of a and b lost"},
		{"another group's longer log", group{ours, ours, theirs}, false, "log of a, term 2"},
		{"its own disk is another group's", group{theirs, ours, ours}, false, "belongs to another group"},
		{"another group than the leader's", group{theirs, nil, of("ours", leader)}, false, "belongs to another group"},
		{"two groups and a blank", group{blank, ours, theirs}, false, "b and c belong to different groups"},
		{"another group's, of an earlier release", group{ours, ours, unnamed}, false, "log of a, term 2"},
		{"another group's beside an earlier release's", group{of(rejoin.Unnamed, old), of(rejoin.Unnamed, old), theirs}, false, "log of a, term 2"},
		{"down during the upgrade", group{of(rejoin.Unnamed, founded), ours, ours}, false, "log of b, term 2"},
		{"its identity is only in its log", group{ours, ours, current}, false, "log of c, term 3"},
		{"another group's backup", group{ours, ours, of("theirs", restored)}, false, "log of a, term 2"},
		{"an earlier release's backup", group{ours, blank, of(rejoin.Unnamed, restored)}, false, "log of c, term 900"},
		{"the same beside an intact majority", group{ours, ours, of(rejoin.Unnamed, restored)}, false, "the disks of a and b are intact"},
		{"restored beside three of five", group{restored, current, old, current, nil}, true, "the disks of b and c and d are intact"},
		{"restored beside two that were just founded", group{founded, founded, restored}, false, "log of c, term 900"},
		{"an earlier release's beside one good disk", group{ours, blank, unnamed}, false, "a and c belong to different groups"},
		{"the same with an override", group{ours, nil, unnamed}, true, "a and c belong to different groups"},
		{"another group's at a founding", group{fresh, fresh, theirs}, false, "a and c belong to different groups"},
		{"a first election that nobody else heard of", group{fresh, fresh, unnamed}, false, "log of c, term 3"},
		{"all older than identities", group{of(rejoin.Unnamed, old), of(rejoin.Unnamed, old), unnamed}, false, "log of c, term 3"},
	} {
		evidence := rejoin.Evidence{Latest: rejoin.Survey{}, Override: c.override}
		for i, report := range c.members {
			name := string(rune('a' + i))
			if report != nil {
				named := *report
				named.Member, named.Life = name, "first"
				evidence.Latest[name] = named
			}
			evidence.Others = append(evidence.Others, name)
		}
		evidence.Self, evidence.Others, evidence.Previous = evidence.Latest["a"], evidence.Others[1:], evidence.Latest

		plan, err := rejoin.Decide(evidence)
		got := fmt.Sprintf("log of %s, term %d", plan.Source, plan.Term)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}
