package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("backup", "Back up the center, and import outcomes after a restore",
		addOperatorFlags(&cobra.Command{
			Use: "create FILE", Short: "Write a consistent copy of the running center's ledger",
			Args: cobra.ExactArgs(1),
		},
			func(call operatorCall) error {
				return call.confirmf(call.client.WriteBackup(call.Context(), call.arguments[0]), "Wrote %s.",
					call.arguments[0])
			}),
		addOperatorFlags(&cobra.Command{
			Use: "import EXPORT.jsonl...", Short: "Give a restored center the signed outcomes that its backup lacked",
			Args: cobra.MinimumNArgs(1),
		},
			func(call operatorCall) error {
				importedCount := 0
				for _, path := range call.arguments {
					count, err := call.client.ImportOutcomes(call.Context(), path)
					if importedCount += count; err != nil {
						return fmt.Errorf("after %d imported outcomes: %w", importedCount, err)
					}
				}
				return call.confirmf(nil, "Outcomes imported: %d.", importedCount)
			})))
}
