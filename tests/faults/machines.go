package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tieline/tests/faults/load"
	"tieline/tests/faults/nemesis"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// rotaFlags must be given the same values on every machine.
func rotaFlags(command *cobra.Command, rota *nemesis.Rota) {
	command.Flags().Uint64Var(&rota.Seed, "seed", 1, "for the load and the faults")
	command.Flags().TimeVar(&rota.From, "faults-from", time.Time{}, []string{time.RFC3339}, "the time of the first turn of faults")
	command.Flags().IntVar(&rota.Turns, "turns", 0, "how many turns of faults, 20 s apart")
	command.MarkFlagsRequiredTogether("faults-from", "turns")
}

// host runs one machine's nodes until a signal comes, and injures them as the rota says.
func host(ctx context.Context, f folder, name, daemon string, rota nemesis.Rota) (err error) {
	log, err := record.Continue(f.faultsAt(name))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	cluster, err := testbed.StartHost(f.cluster(), name, daemon, func(exit record.Exit) { log.Add(record.Entry{Exit: &exit}) })
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := rota.Inflict(ctx, cluster, name, log); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func hostCommand() *cobra.Command {
	var rota nemesis.Rota
	var daemon string
	command := &cobra.Command{
		Use: "host FOLDER HOST", Short: "Run and injure one machine's share of what spread.py has laid out",
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			return host(command.Context(), folder(args[0]), args[1], daemon, rota)
		},
	}
	rotaFlags(command, &rota)
	command.Flags().StringVar(&daemon, "daemon", "tielined", "the daemon to test")
	return command
}

// observe loads a cluster that runs on other machines, until the time is up or a signal says that the faults are over.
func observe(ctx context.Context, f folder, options load.Options, rota nemesis.Rota, duration time.Duration) (err error) {
	cluster, err := testbed.Open(f.cluster())
	if err != nil {
		return err
	}
	if options.Voters, err = votersOf(f.study()); err != nil {
		return err
	}
	options.Hold = options.Hold || len(options.Voters) > 0
	log, err := record.Create(f.record())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	clients, err := load.Start(context.WithoutCancel(ctx), cluster, f.study(), options, log)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	err = rota.Intrude(ctx, clients)
	if len(options.Voters) > 0 {
		useVotes(ctx, clients, load.Random(options.Seed, "votes"))
	}
	<-ctx.Done()
	return errors.Join(err, clients.Finish())
}

// useVotes makes runs that can go on without an area, and revokes a vote now and then. On one machine the stories
// do that. The other dispatchers soon wait for an area that is out of reach, in a run that allows no hold.
func useVotes(ctx context.Context, clients *load.Load, random *rand.Rand) {
	for ctx.Err() == nil {
		clients.TryWithout(2 * record.AbsentAfter)
		if random.IntN(10) == 0 {
			clients.RevokeVote(load.Pick(random, clients.Voters()))
		}
		load.Sleep(ctx, load.Between(random, 0, 2*time.Second))
	}
}

// votersOf lists the areas of a study that give standing votes.
func votersOf(study string) (voters []string, err error) {
	var grid struct{ Areas []string }
	err = testbed.ReadJSON(filepath.Join(study, "grid.json"), &grid)
	for _, area := range grid.Areas {
		var file struct {
			Votes bool `json:"standing_vote"`
		}
		if err = errors.Join(err, testbed.ReadJSON(filepath.Join(study, "areas", area+".json"), &file)); file.Votes {
			voters = append(voters, area)
		}
	}
	return voters, err
}

func observeCommand() *cobra.Command {
	var options load.Options
	var rota nemesis.Rota
	var size load.FullSize
	var duration time.Duration
	var isDay, events, isFullSize bool
	command := &cobra.Command{
		Use: "observe FOLDER", Short: "Load and record a cluster that runs on other machines",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if options.Seed = rota.Seed; isDay || events {
				options.Day = new(shortDay)
				options.Day.VersionsKept = 0 // The machines share no folder.
				options.Day.Events = events
			}
			if isFullSize {
				options.FullSize, options.Hold, options.Improving = &size, true, defaultImproving+10*size.SlowCall
			}
			return observe(command.Context(), folder(args[0]), options, rota, duration)
		},
	}
	rotaFlags(command, &rota)
	flags := command.Flags()
	flags.BoolVar(&isDay, "day", false, "as for run, after prepare-day")
	flags.BoolVar(&options.Pool, "pool", false, "make most runs what-ifs")
	flags.BoolVar(&events, "events", false, "as for run, after prepare-events")
	flags.BoolVar(&isFullSize, "full-size", false, "time one run after another, for a study from spread.py --full-size")
	command.MarkFlagsMutuallyExclusive("day", "events", "pool", "full-size")
	flags.IntVar(&size.OverlapEvery, "overlap-every", 10, "at full size, let several runs overlap after this many timed ones")
	flags.DurationVar(&size.SlowCall, "slow-area", 0, "at full size, the time that was given to spread.py")
	flags.DurationVar(&duration, "for", 10*time.Minute, "when to finish, if not interrupted")
	return command
}

// note records a fault that somebody else inflicts on whole machines.
func note(f folder, fault record.Fault, hosts []string) error {
	cluster, err := testbed.Open(f.cluster())
	if err != nil {
		return err
	}
	log, err := record.Continue(f.faultsAt("noted"))
	if err != nil {
		return err
	}
	fault.Nodes = testbed.Names(cluster.Where(func(n *testbed.Node) bool { return slices.Contains(hosts, n.Host) }))
	log.Add(record.Entry{Fault: &fault})
	return log.Close()
}

func noteCommand() *cobra.Command {
	var fault record.Fault
	var length time.Duration
	command := &cobra.Command{
		Use: "note FOLDER KIND HOST...", Short: "Record a fault of machines, or of the links between them",
		Args: cobra.MinimumNArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			fault.Kind, fault.End = args[1], fault.Start.Add(length)
			return note(folder(args[0]), fault, args[2:])
		},
	}
	flags := command.Flags()
	flags.TimeVar(&fault.Start, "from", record.Now(), []string{time.RFC3339}, "when it was in full effect")
	flags.DurationVar(&length, "for", 0, "until its healing began")
	flags.BoolVar(&fault.Silences, "silences", false, "the clients could get no reply from these machines")
	flags.StringSliceVar(&fault.Disables, "disables", nil, "the groups that could take no part in a run")
	return command
}
