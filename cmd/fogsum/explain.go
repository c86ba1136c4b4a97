package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func init() { rootCommand.AddCommand(newExplainCommand()) }

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain NEIGHBORHOOD INTERVAL",
		Short: "Say why a total is pending or withheld, and what to do about it",
		Long: `Say why a total is pending or withheld, and what to do about it.

INTERVAL is a time within it (UTC unless it has an offset), its number, or
"latest" for the last one that has closed.`,
		Args: cobra.ExactArgs(2),
	}
	printsJSON := command.Flags().Bool("json", false, "print JSON")
	return addOperatorFlags(command, func(call operatorCall) error {
		interval, err := parseInterval(call.arguments[1], call.client.Deployment.Timing)
		if err != nil {
			return err
		}
		explanation, err := call.client.Explain(call.Context(), call.arguments[0], interval)
		if err != nil {
			return err
		}
		if *printsJSON {
			return writeExplanationJSON(call.OutOrStdout(), explanation)
		}
		call.client.WriteExplanation(call.OutOrStdout(), interval, explanation)
		return nil
	})
}

// writeExplanationJSON writes null for a total that is not published, which protojson cannot.
func writeExplanationJSON(output io.Writer, explanation *rpc.ExplainResponse) error {
	encoded, err := protoJSONOptions.Marshal(explanation)
	if err != nil {
		return err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &fields); err != nil {
		return err
	}
	if explanation.Status != outcome.Published.String() {
		fields["total_wh"] = nil
	}
	return writeJSON(output, fields)
}

func parseInterval(text string, timing deployment.Timing) (uint32, error) {
	if text == "latest" {
		return timing.IntervalAt(time.Now()) - 1, nil
	}
	if number, err := strconv.ParseUint(text, 10, 32); err == nil {
		return uint32(number), nil
	}
	instant, err := table.ParseTime(text, time.UTC)
	if err != nil {
		return 0, fmt.Errorf("INTERVAL is %w, an interval number, or latest", err)
	}
	return timing.IntervalAt(instant), nil
}
