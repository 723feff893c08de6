package main

import (
	"cmp"
	"crypto"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
	"tieline/internal/platform/sealed"
	"tieline/internal/platform/shelf"
)

// maintenanceCommands are the procedures of docs/runbook.md.
func maintenanceCommands() []*cobra.Command {
	return []*cobra.Command{
		nodeCommand("init CONFIG", initHelp, found),
		nodeCommand("check CONFIG", "Check a replica's configuration and certificate.", func(*cobra.Command, *config.Node, []string) error { return nil }),
		withKeepFlag(withArchiveFlag(nodeCommand("backup CONFIG FILE", backupHelp, backup))),
		withArchiveFlag(restoreCommand()),
		nodeCommand("override CONFIG", overrideHelp, override),
	}
}

// nodeCommand loads the configuration that is a command's first argument.
func nodeCommand(use, help string, run func(*cobra.Command, *config.Node, []string) error) *cobra.Command {
	short, _, _ := strings.Cut(help, "\n")
	return &cobra.Command{
		Use:   use,
		Short: short,
		Long:  help,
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

// withoutArchive names the flag that lets a backup or a restore go on although the archive is broken. A backup is
// also smaller by the size of the archive, but the gain was not measured. It is off because such a backup cannot
// bring back the archived versions. Turn it on if the archive is out of reach, or has backups of its own. See
// journal/bugs/l14-backups-without-the-archive.md.
const withoutArchive = "without-archive"

func withArchiveFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool(withoutArchive, false, "leave out the versions that have moved to the archive, if that is out of reach or has backups of its own")
	return command
}

func includesArchive(command *cobra.Command) bool {
	without, _ := command.Flags().GetBool(withoutArchive) // The flag exists.
	return !without
}

// keep names the flag that bounds the space that earlier backups take. It is off because one of them may have the last
// copy of a plan. Turn it on if backups are frequent, and older ones are kept elsewhere. See journal/backup-generations.md.
const keep = "keep"

func withKeepFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Uint16(keep, 0, "delete all but the newest `N` earlier backups, before and after writing (default: delete none)")
	return command
}

func found(_ *cobra.Command, node *config.Node, _ []string) error { return replica.Found(node) }

func backup(command *cobra.Command, node *config.Node, args []string) error {
	path, err := fileToReplace(args[0])
	if err != nil {
		return err
	}
	own, err := replica.BackupsOf(command.Context(), node)
	if err == nil {
		err = own.CheckPlace(path)
	}
	if err != nil {
		return err
	}
	var source rejoin.Report
	generations := shelf.Generations(path)
	kept, _ := command.Flags().GetUint16(keep) // The flag exists.
	bounded := command.Flags().Changed(keep)
	if bounded { // This frees a disk that has filled before the flag was given.
		if err := generations.Prune(int(kept), own.Has); err != nil {
			return err
		}
	}
	for _, other := range []string{node.DataDir, path} { // A killed backup may have been checked beside either.
		disk.RemoveAbandoned(filepath.Dir(other))
	}
	previous, err := generations.Add(node.DataDir, func(file *os.File) error {
		encrypted, err := own.Seal(file)
		if err != nil {
			return err
		}
		source, err = replica.Backup(command.Context(), node, encrypted, generations.Scratch(node.DataDir), func(copied store.Store, members replica.Members) error {
			if !includesArchive(command) {
				return nil
			}
			if err := shelf.Pack(command.Context(), shelf.ForBackup(command.Context(), copied, node, members), encrypted); err != nil {
				return fmt.Errorf("the archive: %w. To back up the store alone, add --%s", err, withoutArchive)
			}
			return nil
		})
		return cmp.Or(err, encrypted.Close())
	})
	if err != nil {
		return err
	}
	command.Printf("Wrote %s from %s.\n", path, source.Member)
	command.Println("It is encrypted. If the replicas' folders are lost, only the present party/ca.key opens it, so keep a copy of party/ on another machine.")
	if source.State != rejoin.Leading {
		command.Println("The group has no leader, so this may lack its latest writes.")
	}
	if bounded {
		earlier, _ := generations.Earlier() // Prune fails in the same way.
		for _, other := range slices.DeleteFunc(earlier, own.Has) {
			command.Printf("%s is kept until you delete it: it is another group's or copy's, or from before a restore, a move or an upgrade.\n", other)
		}
		return generations.Prune(int(kept), own.Has)
	}
	if earlier, _ := generations.Earlier(); previous != "" {
		command.Printf("The backup before it is now %s. Earlier backups kept: %d. To limit them, add --%s.\n", previous, len(earlier), keep)
	}
	return nil
}

// fileToReplace follows links. A rename would put the backup in the place of a link, a pipe or a
// device, and not where that leads.
func fileToReplace(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return "", fmt.Errorf("%s leads to no file: %w", path, err)
	}
	if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is a folder, a device or a pipe: give the name of a file", path)
	}
	return filepath.EvalSymlinks(path)
}

// restoreCommand's flags are what only a person can decide. The restored group names the one that it waits for.
func restoreCommand() *cobra.Command {
	orders := &records.RestoreOrders{}
	var giveUp uint64
	var keyFile string
	command := nodeCommand("restore CONFIG FILE", restoreHelp,
		func(command *cobra.Command, node *config.Node, args []string) error {
			if command.Flags().Changed("give-up") {
				orders.GiveUpThrough = &giveUp
			}
			keys, err := readKeys(command, keyFile)
			if err != nil {
				return fmt.Errorf("--key: %w", err)
			}
			return restore(command, node, args, orders, append(keys, node.Credentials.Certificate().PrivateKey))
		})
	command.Flags().StringVar(&keyFile, "key", "", "open the backup with a key in this `FILE`, or - for standard input, if the replica has got a new key since")
	command.Flags().BoolVar(&orders.Refounded, "refounded", false, "this is the right backup, although the group has been founded again since, by a mistaken init or with all new authorities")
	command.Flags().Uint64Var(&giveUp, "give-up", 0, "make the versions up to `N` void for good if they cannot be rebuilt (coordinator only)")
	command.Flags().StringVar(&orders.BelievedArea, "believe", "", "take the word of `AREA` for versions that the backup cannot verify (coordinator only)")
	command.Flags().BoolVar(&orders.Ahead, "ahead", false, "the backup's versions were published, although areas that were not restored lack them (coordinator only)")
	return command
}

func readKeys(command *cobra.Command, path string) (keys []crypto.PrivateKey, err error) {
	var text []byte
	switch path {
	case "":
		return nil, nil
	case "-":
		text, err = io.ReadAll(command.InOrStdin())
	default:
		text, err = os.ReadFile(path)
	}
	if keys = sealed.ParseKeys(text); err == nil && keys == nil {
		err = fmt.Errorf("%s has no private key in PEM", path)
	}
	return keys, err
}

// openBackup returns the two parts of a backup.
func openBackup(file *os.File, keys []crypto.PrivateKey) (state, archived *io.SectionReader, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	content, err := sealed.Open(file, info.Size(), keys)
	if errors.Is(err, sealed.ErrNoKey) {
		return nil, nil, errors.New("it is encrypted to other keys. It belongs to another group, or this replica has got a new key since. " +
			"If so, give its party's keys: cat party/ca*.key | tielined restore --key - CONFIG FILE")
	} else if err != nil {
		return nil, nil, err
	}
	return shelf.Split(content)
}

func checkOrders(node *config.Node, orders *records.RestoreOrders) error {
	if node.Area != "" && (orders.GiveUpThrough != nil || orders.BelievedArea != "" || orders.Ahead) {
		return errors.New("--give-up, --believe and --ahead are only for the coordinator")
	}
	if areas := node.Credentials.Areas(); orders.BelievedArea != "" && !slices.Contains(areas, orders.BelievedArea) {
		return fmt.Errorf("--believe: %q is not among the admitted areas, %s", orders.BelievedArea, strings.Join(areas, ", "))
	}
	return nil
}

func restore(command *cobra.Command, node *config.Node, args []string, orders *records.RestoreOrders, keys []crypto.PrivateKey) error {
	if err := checkOrders(node, orders); err != nil {
		return err
	}
	file, err := os.Open(args[0])
	if err != nil {
		return err
	}
	defer file.Close()
	state, archived, err := openBackup(file, keys)
	if err != nil {
		return fmt.Errorf("restoring %s: the backup cannot be read: %w", args[0], err)
	}
	shared := node.Archive.SharedDir() != ""
	if shared && includesArchive(command) {
		err = shelf.CheckPacked(archived, node)
	}
	if err == nil { // The archive goes first, since a store that is in place passes for a finished restore.
		err = replica.Restore(node, state, orders, func(copied store.Store, lineage string) error {
			switch {
			case shared:
				return restoreShared(command, node, archived, copied)
			case includesArchive(command):
				return shelf.UnpackOwn(archived, node, lineage)
			}
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("restoring %s: %w", args[0], err)
	}
	return nil
}

func restoreShared(command *cobra.Command, node *config.Node, archived *io.SectionReader, copied store.Store) error {
	discarded, err := shelf.Discard(command.Context(), node, includesArchive(command) && shelf.HasFiles(archived), copied)
	if err == nil && discarded {
		command.Println("This backup does not know the files that an earlier restore had left waiting in the archive. They are now in its folder set-aside-*.")
	}
	if err == nil && includesArchive(command) {
		err = shelf.Unpack(archived, node)
	}
	if err != nil {
		return fmt.Errorf("the archive: %w", err)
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
