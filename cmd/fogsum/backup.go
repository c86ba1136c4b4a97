package main

import "github.com/spf13/cobra"

func init() {
	rootCommand.AddCommand(newParentCommand("backup", "Back up the center, and import outcomes after a restore",
		addOperatorFlags(&cobra.Command{
			Use: "create FILE", Short: "Write a consistent copy of the running center's ledger",
			Args: cobra.ExactArgs(1),
		},
			func(call operatorCall) error {
				return call.confirmf(call.client.WriteBackup(call.Context(), call.arguments[0]), "Wrote %s.",
					call.arguments[0])
			}),
		addOperatorFlags(&cobra.Command{
			Use: "import EXPORT.jsonl", Short: "Give a restored center the signed outcomes that its backup lacked",
			Args: cobra.ExactArgs(1),
		},
			func(call operatorCall) error {
				count, err := call.client.ImportOutcomes(call.Context(), call.arguments[0])
				return call.confirmf(err, "Outcomes imported: %d.", count)
			})))
}
