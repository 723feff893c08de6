package check_test

import (
	"testing"

	"tieline/tests/faults/record"
)

func TestOnlyAReplicaThatIsNotRevokedIsCalled(t *testing.T) {
	attack := func(op record.Op, calls int) func(*story) {
		return func(s *story) { s.add(record.Call{Span: span(30, 40), Op: op, Node: "c", Replies: calls}) }
	}
	expect(t, faithful, []doctoring{
		{"a liar is called", attack(record.Lie, 1), nil},
		{"a revoked one is not", attack(record.Impersonate, 0), nil},
		{"a liar is never called", attack(record.Lie, 0), []string{"impostors"}},
		{"a revoked one is called", attack(record.Impersonate, 1), []string{"impostors"}},
	})
}
