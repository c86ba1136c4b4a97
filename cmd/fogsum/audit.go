package main

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func init() { rootCommand.AddCommand(newAuditCommand()) }

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "List who has changed the center, backed it up, or read which homes are dark",
		Long: `List who has changed the center, backed it up, or read which homes are dark, oldest first.
A read that one actor repeats has one record in each hour.`,
		Example: "  fogsum audit --from 2027-01-01 --actor alice",
		Args:    cobra.NoArgs,
	}
	var filter admin.AuditFilter
	flags := command.Flags()
	fromText := flags.String("from", "", "the first `time` (UTC unless stated); by default the start of the log")
	toText := flags.String("to", "", "the `time` before which the list ends")
	flags.StringVar(&filter.Actor, "actor", "", "only the records of this `name`, such as alice, operator-0 or token")
	flags.StringVar(&filter.Action, "action", "", "only this `action`, such as change, backup or /v1/feed")
	printsJSON := flags.Bool("json", false, "print one JSON object for each record, with its certificate and address")
	return addOperatorFlags(command, func(call operatorCall) (err error) {
		if filter.From, err = parseTimeFlag("--from", *fromText, "UTC"); err != nil {
			return err
		} else if filter.To, err = parseTimeFlag("--to", *toText, "UTC"); err != nil {
			return err
		} else if !filter.To.IsZero() && !filter.To.After(filter.From) {
			return fmt.Errorf("--to is %s, expected a time after --from", *toText)
		}
		output, writeRecord := bufio.NewWriter(call.OutOrStdout()), admin.WriteAuditJSON
		if !*printsJSON {
			writeRecord, err = admin.WriteAuditText, admin.WriteAuditHeading(output)
		}
		scanErr := call.client.ScanAudit(call.Context(), filter,
			func(record *rpc.AuditRecord) error { return writeRecord(output, record) })
		return errors.Join(err, scanErr, output.Flush())
	})
}
