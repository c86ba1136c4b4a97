package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// configVariable holds the default of an operator command's --config.
const configVariable = "FOGSUM_CONFIG"

// operatorCall is one run of an operator command.
type operatorCall struct {
	*cobra.Command
	arguments  []string
	client     *admin.Client
	configPath string
}

// addOperatorFlags gives command the flags that locate the center, and makes it
// call run.
func addOperatorFlags(command *cobra.Command, run func(operatorCall) error) *cobra.Command {
	skipsArchive := command.Flags().Bool("without-archive", false,
		"confirm a change although the archive lacks it, so that a restore may undo it")
	return addConfigFlags(command, func(call operatorCall, timeout time.Duration) error {
		if *skipsArchive {
			call.SetContext(rpcgrpc.SkipArchive(call.Context()))
		}
		operator, err := config.LoadOperator(call.configPath)
		if err != nil {
			return err
		}
		call.client = admin.NewClient(operator, timeout)
		defer call.client.Close()
		return run(call)
	})
}

// addConfigFlags is addOperatorFlags without loading the configuration, so the call has no client.
func addConfigFlags(command *cobra.Command, run func(call operatorCall, timeout time.Duration) error) *cobra.Command {
	configPath := command.Flags().String("config", os.Getenv(configVariable),
		"operator configuration `file`; $"+configVariable+" sets the default")
	timeout := command.Flags().Duration("timeout", time.Minute,
		"longest wait for the center, or for nodes to reach a state")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *configPath == "" {
			return fmt.Errorf("pass --config DEPLOYMENT/operator-0/config.yaml, or set %s", configVariable)
		}
		if *timeout <= 0 {
			return fmt.Errorf("--timeout is %s, expected a positive duration", *timeout)
		}
		return run(operatorCall{Command: command, arguments: arguments, configPath: *configPath}, *timeout)
	}
	return command
}

// addDirectoryFlags is addOperatorFlags for a command that also needs the
// deployment directory, which is the parent of the operator's own directory.
func addDirectoryFlags(command *cobra.Command, run func(operatorCall, *provision.Directory) error) *cobra.Command {
	return addOperatorFlags(command, func(call operatorCall) error { return call.runInDirectory(run) })
}

// addOfflineFlags is addDirectoryFlags for a command that does not call the center. It works
// without a valid key and certificate of the operator, which it may have to replace.
func addOfflineFlags(command *cobra.Command, run func(operatorCall, *provision.Directory) error) *cobra.Command {
	return addConfigFlags(command, func(call operatorCall, _ time.Duration) error { return call.runInDirectory(run) })
}

func (c operatorCall) runInDirectory(run func(operatorCall, *provision.Directory) error) error {
	if _, err := os.Stat(c.configPath); err != nil {
		return err
	}
	directory, err := provision.Open(filepath.Join(filepath.Dir(c.configPath), ".."))
	if err != nil {
		return err
	}
	return run(c, directory)
}

// confirmf prints a line if err is nil, and returns err.
func (c operatorCall) confirmf(err error, format string, arguments ...any) error {
	return cli.Confirmf(c.Command, err, format, arguments...)
}

// addForceFlag gives command the flag for admin.Client.ForcesPlacement. It is off
// by default because meters could lose every fog node that they know; it is for a
// group whose old replicas are all gone anyway. See journal/placement.md.
func addForceFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("force", false, "proceed even if meters would know none of their replicas")
}

// addValidityFlag gives command a --valid-days flag, and returns its reader.
func addValidityFlag(command *cobra.Command, defaultValidity time.Duration) func() (time.Duration, error) {
	return cli.AddValidityFlag(command, defaultValidity, cli.MaxCertificateValidity)
}
