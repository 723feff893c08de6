// Command tielined is one replica of the coordinator or of an area's gateway.
package main

import (
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "tielined", Short: "A replica of Tieline's coordinator or of a gateway", SilenceUsage: true}
	root.AddCommand(maintenanceCommands()...)
	if root.Execute() != nil {
		os.Exit(1)
	}
}
