package main

import (
	"errors"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/operator/admin"
)

func init() { rootCommand.AddCommand(newStatusCommand()) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, and what needs attention",
		Long: `Show the cluster's health, and what needs attention: degraded groups, overdue
totals, silent meters, neighborhoods near the dropout limit, expiring rosters, thin
committees and the slowest collectors. The exit status is 1 if the center has no quorum.`,
		Args: cobra.NoArgs,
	}
	limit := command.Flags().Uint32("limit", 10, "most collectors, and most findings of each kind, to list")
	waits := command.Flags().Bool("wait", false, "first wait until every center node and every replica serves")
	printsJSON := command.Flags().Bool("json", false, "print JSON")
	return addOperatorFlags(command, func(call operatorCall) error {
		var waitErr error
		if *waits {
			waitErr = call.client.WaitUntilHealthy(call.Context())
		}
		status, err := call.client.FetchStatus(call.Context(), *limit)
		if err != nil {
			return err
		}
		call.client.CheckAPICertificates(call.Context(), status)
		if *printsJSON {
			err = call.printJSON(status)
		} else {
			call.client.WriteStatus(call.Context(), call.OutOrStdout(), status)
		}
		if !status.Ready {
			return errors.New(admin.DescribeMissingQuorum(status))
		}
		return errors.Join(err, waitErr)
	})
}

var protoJSONOptions = protojson.MarshalOptions{Multiline: true, UseProtoNames: true, EmitDefaultValues: true}

func (c operatorCall) printJSON(message proto.Message) error {
	encoded, err := protoJSONOptions.Marshal(message)
	return c.confirmf(err, "%s", encoded)
}
