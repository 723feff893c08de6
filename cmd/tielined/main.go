// Command tielined is one replica of the coordinator or of an area's gateway.
package main

import (
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"

	"github.com/spf13/cobra"

	"tieline/internal/host/machine"
	"tieline/internal/method/coupling"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/release"
	"tieline/internal/platform/replica"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/serve/daemon"
)

func main() {
	root := &cobra.Command{Use: "tielined", Short: "A replica of Tieline's coordinator or of a gateway", SilenceUsage: true}
	root.Version = release.String()
	root.AddCommand(nodeCommand("serve CONFIG", serveHelp, serve))
	root.AddCommand(maintenanceCommands()...)
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func mostProcessors(node *config.Node) int {
	const ofAGateway = 8
	if node.Role == identity.Coordinator {
		return coupling.MostMeshedCores
	}
	return ofAGateway
}

func serve(command *cobra.Command, node *config.Node, _ []string) error {
	machine.SlackenTimers()
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	log := slog.New(slog.NewJSONHandler(daemon.Unblocked(os.Stderr), nil)).With("node", node.Name)
	replica.RefuseCallsWhileFrozen()
	go machine.FitThreadsToLoad(ctx, mostProcessors(node))
	go machine.FitGarbageToHeap(ctx)
	err := daemon.Serve(ctx, node, coordinator.ADMM, log, replica.RestartInPlace, replica.ExitOnceStopping(ctx))
	if errors.As(err, new(*machine.Stuck)) && ctx.Err() == nil {
		log.Error("the replica must start again", "cause", err)
		_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1) // This shows where it is stuck.
		replica.Restart(err)
	}
	return err
}
