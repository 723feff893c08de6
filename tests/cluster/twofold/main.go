// Command twofold stands in for `tielined serve CONFIG` at a coordinator. It makes each of the real
// method's calls in two branches at once, and goes on from the two answers by turns.
package main

import (
	"context"
	"log"
	"log/slog"
	"os"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/platform/config"
	"tieline/internal/platform/replica"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/serve/daemon"
)

type twofold struct {
	coordinator.Negotiation
	answers map[method.CallName]*pb.Answer
}

func wrap(inner coordinator.Negotiation) coordinator.Negotiation {
	return twofold{inner, map[method.CallName]*pb.Answer{}}
}

// copyOf numbers the two copies of branch n as 2n and 2n+1.
func copyOf(name method.CallName, copy uint32) method.CallName {
	name.Branch = 2*name.Branch + copy
	return name
}

func (t twofold) Calls() (calls []method.Call) {
	for _, call := range t.Negotiation.Calls() {
		for copy := range uint32(2) {
			if name := copyOf(call.CallName, copy); t.answers[name] == nil {
				calls = append(calls, method.Call{CallName: name, Task: call.Task})
			}
		}
	}
	return calls
}

func (t twofold) Receive(name method.CallName, answer *pb.Answer, left time.Duration) error {
	t.answers[name] = answer
	name.Branch /= 2
	if t.answers[copyOf(name, 0)] == nil || t.answers[copyOf(name, 1)] == nil {
		return nil
	}
	return t.Negotiation.Receive(name, t.answers[copyOf(name, name.Round%2)], left)
}

func main() {
	node, err := config.Load(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	twice := coordinator.Method{
		New: func(problem method.Problem) coordinator.Negotiation { return wrap(coordinator.ADMM.New(problem)) },
		Restore: func(checkpoint []byte) (coordinator.Negotiation, error) {
			inner, err := coordinator.ADMM.Restore(checkpoint)
			return wrap(inner), err
		},
	}
	log.Fatal(daemon.Serve(context.Background(), node, twice, slog.Default(), replica.RestartInPlace))
}
