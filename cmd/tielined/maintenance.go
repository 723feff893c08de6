package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tieline/internal/platform/config"
	"tieline/internal/platform/durable"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/rejoin"
)

// maintenanceCommands are the procedures of docs/nodes.md.
func maintenanceCommands() []*cobra.Command {
	return []*cobra.Command{
		nodeCommand("init CONFIG", "Create an empty store. Do this only once, before a new group's first start", found),
		nodeCommand("backup CONFIG FILE", "Write a backup of the running group to a file", backup),
		nodeCommand("restore CONFIG FILE", "Restore a stopped group from a backup. Do this on one replica only", restore),
		nodeCommand("override CONFIG", "Let waiting replicas continue without members that are permanently lost", override),
	}
}

// nodeCommand loads the configuration that is a command's first argument.
func nodeCommand(use, short string, run func(*cobra.Command, *config.Node, []string) error) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.ExactArgs(len(strings.Fields(use)) - 1),
		RunE: func(command *cobra.Command, args []string) error {
			node, err := config.Load(args[0])
			if err != nil {
				return err
			}
			return run(command, node, args[1:])
		},
	}
}

func found(_ *cobra.Command, node *config.Node, _ []string) error { return replica.Found(node) }

// backup replaces the file only with a whole backup.
func backup(command *cobra.Command, node *config.Node, args []string) error {
	path := args[0]
	var source rejoin.Report
	err := durable.Replace(path, func(file *os.File) (err error) {
		source, err = replica.Backup(command.Context(), node, file)
		return err
	})
	if err != nil {
		return err
	}
	command.Printf("Wrote %s from %s.\n", path, source.Member)
	if source.State != rejoin.Leading {
		command.Println("The group has no leader, so this may lack its latest writes.")
	}
	return nil
}

func restore(_ *cobra.Command, node *config.Node, args []string) error {
	file, err := os.Open(args[0])
	if err != nil {
		return err
	}
	defer file.Close()
	if err := replica.Restore(node, file); err != nil {
		return fmt.Errorf("restoring %s: %w", args[0], err)
	}
	return nil
}

func override(command *cobra.Command, node *config.Node, _ []string) error {
	told, err := replica.Override(command.Context(), node)
	for _, member := range told {
		command.Printf("%s will go on without the silent members.\n", member)
	}
	return err
}
