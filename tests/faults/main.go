// Faults runs a real cluster under load and faults, and checks the record against PROMISES.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tieline/tests/faults/check"
	"tieline/tests/faults/load"
	"tieline/tests/faults/nemesis"
	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// folder holds all that one fault run uses and leaves behind.
type folder string

func (f folder) study() string   { return filepath.Join(string(f), "study") }
func (f folder) cluster() string { return filepath.Join(string(f), "cluster") }
func (f folder) record() string  { return filepath.Join(string(f), "record.jsonl") }
func (f folder) results() string { return filepath.Join(string(f), "results") }

// faultsAt is the part of the record that one of several machines keeps.
func (f folder) faultsAt(host string) string { return filepath.Join(string(f), host+".faults.jsonl") }

// defaultImproving is how long the documents let a run look for a cheaper agreement.
const defaultImproving = 2 * time.Minute

// periods is the length of a horizon.
const periods = 8

// trial is a fault run on this machine.
type trial struct {
	nemesis.Plan
	areas, workers                              int
	daemon                                      string
	events, reactances, patient, bidsOnly, twin bool
	storage                                     bool
	hangingDisks, unmountedArchive, lateCopies  bool
	// slowSolves is the least time that each solver call of the first area takes.
	slowSolves time.Duration
}

func (t trial) run(ctx context.Context, f folder) (err error) {
	if err := errors.Join(os.MkdirAll(filepath.Dir(string(f)), 0o755), os.Mkdir(string(f), 0o755)); err != nil {
		return err
	}
	generate := []string{
		"generate", f.study(), "--generators=6:10", fmt.Sprint("--periods=", periods),
		fmt.Sprint("--areas=", t.areas), fmt.Sprint("--ties=", t.areas+1), fmt.Sprint("--seed=", t.Seed),
	}
	if t.reactances {
		generate = append(generate, "--reactances")
	}
	if t.storage {
		generate = append(generate, "--storage", "--losses")
	}
	if err := testbed.Tieline(generate...); err != nil {
		return err
	}
	if t.Day {
		if err := compressClock(f.study()); err != nil {
			return err
		}
	}
	if t.events {
		if err := liftRamps(f.study()); err != nil {
			return err
		}
	}
	var voters []string
	if t.Absent {
		if voters, err = optIn(f.study()); err != nil {
			return err
		}
	}
	if t.Absent && t.Day {
		if err := errors.Join(addSpareUnit(f.study(), voters[0]), repeatFirstDay(f.study())); err != nil {
			return err
		}
	}
	log, err := record.Create(f.record())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	options := testbed.Options{
		Study: f.study(), Dir: f.cluster(), Daemon: t.daemon, Patient: t.patient,
		HangingDisks: t.hangingDisks, UnmountedArchive: t.unmountedArchive,
		Up:     []string{fmt.Sprint("--workers=", t.workers)},
		Exited: func(exit record.Exit) { log.Add(record.Entry{Exit: &exit}) },
	}
	var day *record.Day
	if t.Day {
		day, options.Configure = new(shortDay), configureForDay
		day.Events = t.events
	}
	if t.slowSolves > 0 {
		options.Up = append(options.Up, fmt.Sprint("--solve-floor=northmarch=", t.slowSolves.Seconds()))
	}
	workload := load.Options{Seed: t.Seed, Day: day, Pool: t.Pool, Hold: t.Hold, Voters: voters, LateCopies: t.lateCopies}
	if t.bidsOnly {
		workload.IntegerOnly = "northmarch"
		options.Up = append(options.Up, "--bids-only="+workload.IntegerOnly)
	}
	if t.twin {
		options.Up = append(options.Up, "--twin=northmarch")
	}
	if t.patient {
		workload.Improving = defaultImproving
	}
	cluster, err := testbed.Start(options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	clients, err := load.Start(ctx, cluster.Layout, f.study(), workload, log)
	if err != nil {
		return err
	}
	defer clients.Stop()
	if err := nemesis.Run(ctx, cluster, clients, log, t.Plan); err != nil {
		return err
	}
	if t.Enough != nil && t.Enough() {
		return nil
	}
	return clients.Finish()
}

// optIn has all of a study's areas but the last give standing votes, and returns those.
func optIn(study string) (voters []string, err error) {
	var grid struct{ Areas []string }
	if err := testbed.ReadJSON(filepath.Join(study, "grid.json"), &grid); err != nil {
		return nil, err
	}
	voters = grid.Areas[:len(grid.Areas)-1]
	for _, area := range voters {
		err = errors.Join(err, testbed.EditJSON(filepath.Join(study, "areas", area+".json"), func(file map[string]any) {
			file["standing_vote"] = true
		}))
	}
	return voters, err
}

func judge(f folder) error {
	history, err := f.history()
	if err != nil {
		return err
	}
	report := check.All(history, check.Validator(f.study(), f.results()))
	fmt.Print(report)
	if !report.Kept() {
		return fmt.Errorf("a promise was broken; the record and the logs are in %s", f)
	}
	return nil
}

func runCommand() *cobra.Command {
	var t trial
	var expected expectation
	command := &cobra.Command{
		Use: "run FOLDER", Short: "Injure a new cluster on this machine, and check the record",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if t.Absent && t.areas < 3 {
				return errors.New("--absent needs at least three areas")
			}
			t.events = t.events || t.lateCopies
			t.Day, t.Hold = t.Day || t.events, t.Hold || t.Absent
			if expected.promise != "" {
				return expected.seek(command.Context(), t, folder(args[0]))
			}
			return errors.Join(t.run(command.Context(), folder(args[0])), judge(folder(args[0])))
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&t.Seed, "seed", 1, "for the study, the load and the faults")
	flags.IntVar(&t.Faults, "faults", 500, "inflict at least this many faults")
	flags.IntVar(&t.Versions, "versions", 200, "commit at least this many versions")
	flags.IntVar(&t.Storm, "storm", 3, "random faults in each group before each story")
	flags.StringSliceVar(&t.Stories, "stories", nil, "tell only these stories")
	flags.BoolVar(&t.Day, "day", false, "add a timetable, revisions, an archive, limits and revocations")
	flags.BoolVar(&t.Pool, "pool", false, "make most runs what-ifs, and injure the workers' solvers too")
	flags.BoolVar(&t.events, "events", false, "a day that also has outages, plain runs, and scenarios that are deleted")
	flags.BoolVar(&t.lateCopies, "late-copies", false, "a day with events, in which old requests arrive again")
	flags.BoolVar(&t.Hold, "hold", false, "let most runs hold an area, and take areas' workers away more often")
	flags.BoolVar(&t.Absent, "absent", false, "as --hold, with standing votes, and whole areas that are out of reach; it may go with a day")
	command.MarkFlagsMutuallyExclusive("day", "events", "late-copies", "pool", "hold")
	command.MarkFlagsMutuallyExclusive("absent", "pool", "hold")
	flags.BoolVar(&t.storage, "storage", false, "give the areas stores, and the ties losses")
	flags.BoolVar(&t.reactances, "reactances", false, "give the AC ties reactances")
	flags.BoolVar(&t.patient, "patient", false, "let runs look for a cheaper agreement for the default time")
	flags.BoolVar(&t.twin, "twin", false, "give the slow or bids-only area its relaxation as a twin")
	flags.BoolVar(&t.bidsOnly, "bids-only", false, "let one area's solver return only complete plans")
	flags.BoolVar(&t.hangingDisks, "hanging-disks", false, "start the replicas so that a story can make their disks hang")
	flags.BoolVar(&t.unmountedArchive, "unmounted-archive", false, "start the replicas without their archive, which a story mounts")
	flags.DurationVar(&t.slowSolves, "slow-area", 0, "make every solver call of one area take this long")
	flags.IntVar(&t.areas, "areas", 3, "areas in the study")
	flags.IntVar(&t.workers, "workers", 2, "workers in each area")
	flags.StringVar(&t.daemon, "daemon", "tielined", "the daemon to test")
	flags.StringVar(&expected.promise, "expect", "", "succeed only if this promise is broken, and check no other")
	flags.StringVar(&expected.pattern, "evidence", "", "with --expect: a regular expression that the evidence must match")
	flags.BoolVar(&expected.atOnce, "at-once", false, "with --expect: end the run after the first story that gives such evidence")
	return command
}

func main() {
	root := &cobra.Command{Use: "faults", SilenceUsage: true}
	root.AddCommand(runCommand(), hostCommand(), observeCommand(), noteCommand(), &cobra.Command{
		Use: "check FOLDER", Short: "Check a record against the promises", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return judge(folder(args[0])) },
	}, &cobra.Command{
		Use: "prepare-day FOLDER", Short: "Set up what spread.py has laid out for observe --day", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return prepareDay(folder(args[0])) },
	}, &cobra.Command{
		Use: "prepare-events FOLDER", Short: "The same for observe --events", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return errors.Join(prepareDay(folder(args[0])), liftRamps(folder(args[0]).study()))
		},
	})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}
