// Package sim is a deterministic simulator of the whole service. It has tests and nothing else.
//
// It runs the production packages coordinator, gateway and publish on one thread and a virtual
// clock, with package method in one schedule of five and a toy negotiation in the rest. What it
// replaces is the solvers, the network, and each group's etcd, which becomes a linearizable map:
// packages replica and rejoin have their own tests of that. A leader can be killed or paused at any
// read, write, message or glance at the clock. One seed always gives the same schedule.
//
// Some schedules have areas that trade, so that the method asks for offers and bands. In others one of
// the coordinator's replicas lies, and the gateways ask for the word of a majority.
//
// For partial partitions a world gets a mesh: three replicas in each group, which probe their links
// and choose their leader and its routes with the production package placement.
//
//	go test ./internal/testonly/sim                                       10,000 schedules, and the stories
//	make simulate                                                a million
//	go test ./internal/testonly/sim -run TestSchedules$ -seed 4711 -v     one, with a trace
package sim
