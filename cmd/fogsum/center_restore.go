package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/center"
	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func newCenterRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore ARCHIVE|BACKUP",
		Short: "Create a new center from an archive directory or a backup file",
		Long: `Create a new center from an archive directory or a backup file. Stop every center node first:
without --drill, the restore fails while the previous center is in service.

With --centers, run it in the deployment directory, with an operator's --config. It writes
the directory of a center node for each address, the first with the restored data, and
updates every config.yaml. Install those directories, and start the nodes.

Without --centers, run it on exactly one center node, with that node's --config. Then start
all nodes, the others with empty data directories.

The previous center may have settled intervals that the source lacks. They stay pending, with
the reason restore_hold, until a fog node returns their signed outcomes. The others are
published if enough meters have reported, and never withheld.

Every API token is revoked, unless you pass --keep-tokens.`,
		Args: cobra.ExactArgs(1),
	}
	var options restore.Options
	flags := command.Flags()
	configPath := flags.String("config", "", "configuration `file`: the node's (default "+defaultCenterConfigPath+
		"), or with --centers the operator's (default $"+configVariable+")")
	addresses := flags.StringSlice("centers", nil, "[SITE=]HOST[:PORT] of each node of the new center")
	stoppedText := flags.String("stopped-at", "", "a `time` (UTC unless stated) after which the previous center "+
		"had no quorum; required for a backup file, and by default that of an archive's last entry")
	untilText := flags.String("until", "", "undo the changes after this `[GENERATION:]INDEX` of fogsum backup list, "+
		"other than rosters, new neighborhoods and outcomes")
	flags.Uint64Var(&options.AfterHistory, "after-history", 0,
		"the `history` of an earlier restore that the source does not know, as an error message names it")
	flags.BoolVar(&options.KeepsTokens, "keep-tokens", false,
		"keep the API tokens of an archive; only if it is current, and no token was revoked --without-archive")
	flags.BoolVar(&options.IsDrill, "drill", false,
		"rehearse: the center answers queries and commands, but serves no fog node and no archive")
	flags.StringArrayVar(&options.SegmentParents, "segments", nil, "an old data `directory`, archive or backup "+
		"directory whose segments/ may have totals that the source lacks; repeat it for each")
	rosterPaths := flags.StringArray("rosters", nil,
		"a signed `file` that the source lacks; repeat it for each, in the order of their application")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.SignedFiles, err = readSignedFiles(*rosterPaths); err != nil {
			return err
		}
		if flags.Changed("stopped-at") {
			if options.Stopped, err = table.ParseTime(*stoppedText, time.UTC); err != nil {
				return fmt.Errorf("--stopped-at: %w", err)
			}
		}
		if flags.Changed("until") {
			if options.UntilGeneration, options.UntilIndex, err = parseUntil(*untilText); err != nil {
				return err
			}
		}
		options.User = describeLocalUser()
		var result *restore.Result
		restoreNode := func(c, previous *config.Center) (err error) {
			options.Previous = previous
			if result, err = restore.Run(c, host.System(), arguments[0], options); err != nil {
				return fmt.Errorf("restore %s: %w", arguments[0], err)
			}
			return nil
		}
		path := cmp.Or(*configPath, defaultCenterConfigPath)
		if flags.Changed("centers") {
			path = cmp.Or(*configPath, os.Getenv(configVariable))
		}
		if options.RemovedOperators, err = provision.ListRetiredOperators(path); err != nil {
			return err
		} else if flags.Changed("centers") {
			err = relocateCenter(command, path, *addresses, restoreNode)
		} else {
			err = restoreInPlace(command, path, restoreNode)
		}
		if err == nil {
			printRestoreResult(command, result)
		}
		return err
	}
	return command
}

var untilPattern = regexp.MustCompile(`^(?:([1-9]\d{0,5}):)?(\d+)$`)

// parseUntil returns the generation 0 if text has none.
func parseUntil(text string) (generation int, index uint64, err error) {
	if match := untilPattern.FindStringSubmatch(text); match != nil {
		generation, _ = strconv.Atoi(match[1]) // It is empty or valid.
		index, err = strconv.ParseUint(match[2], 10, 64)
	}
	if index == 0 || err != nil {
		return 0, 0, fmt.Errorf("--until is %s, expected a log index from fogsum backup list, or GENERATION:INDEX",
			text)
	}
	return generation, index, nil
}

// describeLocalUser returns user@host. A part that the system does not state is empty.
func describeLocalUser() string {
	name := os.Getenv("SUDO_USER") // The manual runs a restore as the node's user.
	if current, err := user.Current(); name == "" && err == nil {
		name = current.Username
	}
	hostname, _ := os.Hostname()
	return name + "@" + hostname
}

// readSignedFiles returns each part of each file. They stay open until the program ends.
func readSignedFiles(paths []string) (parts []restore.SignedFile, _ error) {
	for _, path := range paths {
		file, err := enrollment.OpenSignedFile(path)
		if err != nil {
			return nil, err
		}
		for index := range file.CountParts() {
			buildChange := func(center *service.Service) (*rpc.ApplyRequest, error) {
				signed, err := file.ReadPart(index)
				if err != nil {
					return nil, err
				}
				topology := admin.Topology{
					FogNodes: center.ListFogNodes(), Neighborhoods: center.ListNeighborhoods(time.Now()),
				}
				for _, mesh := range center.Ledger().GetState().Meshes() {
					topology.Meshes = append(topology.Meshes, &rpc.MeshStatus{Mesh: mesh.Definition})
				}
				return enrollment.BuildRestoreRequest(topology, signed)
			}
			parts = append(parts, restore.SignedFile{Path: path, BuildChange: buildChange})
		}
	}
	return parts, nil
}

// restoreFunc initializes the data directory of c. previous is as in restore.Options.
type restoreFunc func(c, previous *config.Center) error

func restoreInPlace(command *cobra.Command, configPath string, restoreNode restoreFunc) error {
	c, err := config.LoadCenter(configPath)
	if err != nil {
		return err
	} else if err := checkDirectoryOwner(c.DataDirectory, os.Geteuid()); err != nil {
		return err
	}
	return cli.Confirmf(command, restoreNode(c, c), "Restored center node %d.", c.Node)
}

// loadAnyCenter returns the configuration of a center node in directory. If it has none, the result has only the
// addresses, which the restored node then checks at its first start.
func loadAnyCenter(directory *provision.Directory) *config.Center {
	fallback := &config.Center{Peers: map[uint32]string{}}
	for _, node := range directory.Centers {
		if c, err := config.LoadCenter(directory.GetCenterConfigPath(node.Node)); err == nil {
			return c
		}
		fallback.Peers[node.Node] = node.RPCAddress
	}
	return fallback
}

func relocateCenter(command *cobra.Command, configPath string, addresses []string, restoreNode restoreFunc) error {
	if configPath == "" {
		return fmt.Errorf("with --centers, pass --config DEPLOYMENT/operator-0/config.yaml, or set %s", configVariable)
	}
	call := operatorCall{Command: command, configPath: configPath}
	return call.runInDirectory(func(_ operatorCall, directory *provision.Directory) error {
		previous := loadAnyCenter(directory)
		if err := checkDirectoryOwner(directory.Path, os.Geteuid()); err != nil {
			return err
		} else if err := directory.RelocateCenter(addresses,
			func(c *config.Center) error { return restoreNode(c, previous) }); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(),
			"Restored the center. Install these directories, and start the nodes without a bootstrap:")
		for _, node := range directory.Centers {
			fmt.Fprintf(command.OutOrStdout(), "  %s  %s\n", node.RPCAddress,
				filepath.Dir(directory.GetCenterConfigPath(node.Node)))
		}
		return nil
	})
}

func printRestoreResult(command *cobra.Command, result *restore.Result) {
	output := command.OutOrStdout()
	admin.WriteWarnings(command.ErrOrStderr(), result.Warnings)
	if result.LastIndex != 0 {
		fmt.Fprintf(output, "Last log entry: %d\n", result.LastIndex)
	}
	if !result.LastTime.IsZero() {
		fmt.Fprintf(output, "Last command: %s\n", result.LastTime.UTC().Format(time.RFC3339))
	}
	fmt.Fprintf(output, "History: %d\nOutcomes: %d\nIntervals held until imported or published: %d\n",
		result.State.Metadata.History, result.State.CountOutcomes(), result.Count)
	if result.SalvagedCount > 0 {
		fmt.Fprintf(output, "Later outcomes kept: %d\n", result.SalvagedCount)
	}
	for _, token := range result.RevokedTokens {
		fmt.Fprintf(output, "Revoked token %q (scopes %s)\n", token.Name, strings.Join(token.Scopes, ","))
	}
}

func newCenterBackupCommand() *cobra.Command {
	return addCenterConfig(&cobra.Command{
		Use:   "backup-offline FILE|DIRECTORY/",
		Short: "Write a backup from the data directory of a stopped center node",
		Long: `Write a backup from the data directory of a stopped center node, which stays unchanged.
Use it when the center has lost its quorum permanently. For a running center, use
"fogsum backup create".

The backup has every command that the node has received. A node can lag, so back up
each remaining one, and restore the backup with the highest history, then term, then index.`,
		Args: cobra.ExactArgs(1),
	}, func(command *cobra.Command, c *config.Center, arguments []string) error {
		var history uint64
		var last core.Position
		var incompleteErr error
		writeSnapshot := func(path string) error {
			return atomicfile.Stream(path, 0o600, func(output io.Writer) (err error) {
				history, last, err = center.BackUpOffline(c, host.System(), output)
				if errors.Is(err, consensus.ErrIncompleteBackup) {
					incompleteErr, err = err, nil
				}
				return err
			})
		}
		result, err := backup.Write(arguments[0], backup.Center{
			WriteSnapshot: writeSnapshot,
			Sources:       []segment.Source{segment.NewStore(host.System().FS, c.DataDirectory).CopyTo},
		})
		if err != nil && !errors.Is(err, backup.ErrIncomplete) {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s%s, up to history %d, term %d, index %d.\n",
			arguments[0], describeSegments(result), history, last.Term, last.Index)
		return errors.Join(err, incompleteErr)
	})
}
