// Command tielined is one replica of the coordinator or of an area's gateway.
package main

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tieline/internal/platform/config"
	"tieline/internal/platform/release"
	"tieline/internal/platform/replica"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/serve/daemon"
)

func main() {
	root := &cobra.Command{Use: "tielined", Short: "A replica of Tieline's coordinator or of a gateway", SilenceUsage: true}
	root.Version = release.String()
	root.AddCommand(nodeCommand("serve CONFIG", "Run the replica until it is interrupted", serve))
	root.AddCommand(maintenanceCommands()...)
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func serve(command *cobra.Command, node *config.Node, _ []string) error {
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	log := slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("node", node.Name)
	return daemon.Serve(ctx, node, coordinator.ADMM, log, replica.RestartInPlace)
}
