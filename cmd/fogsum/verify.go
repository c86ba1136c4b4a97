package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
)

// maxListedAbsences bounds the lines of one file's report.
const maxListedAbsences = 20

func init() { rootCommand.AddCommand(newVerifyCommand()) }

func newVerifyCommand() *cobra.Command {
	var deploymentPath, format string
	command := &cobra.Command{
		Use:   "verify EXPORT...",
		Short: "Check the center's signatures in an export of totals, offline",
		Long: `Check the center's signature on each row of a CSV, JSON Lines or Parquet export of
totals, its subtotals, its reactive energy and any included meter lists.
It fails if a row is forged,
altered or repeated, or if the file has an unknown column. Only final rows are signed,
and no signature covers name, feeder, substation, settled_at, closing or missing_meters.`,
		Example: "  fogsum verify --deployment deployment.yaml january.parquet",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			d, err := deploymentfile.Load(deploymentPath)
			if err != nil {
				return fmt.Errorf("--deployment: %w", err)
			}
			for _, path := range paths {
				report, err := export.VerifyFile(command.Context(), d, path,
					cmp.Or(format, export.InferFormatName(path), "csv"))
				if err != nil {
					return err
				}
				writeVerifyReport(command.OutOrStdout(), d.Timing, path, report)
			}
			return nil
		},
	}
	command.Flags().StringVar(&deploymentPath, "deployment", "deployment.yaml",
		"public deployment file, which holds the center's signing key")
	command.Flags().StringVar(&format, "format", "", "csv, jsonl or parquet (default: by the file's extension)")
	return command
}

func writeVerifyReport(output io.Writer, timing deployment.Timing, path string, report export.Report) {
	fmt.Fprintf(output, "%s: verified %d published (%d with meter lists) and %d withheld; %d pending, %d absent "+
		"from the file, %d withheld provisionally\n", path, report.PublishedCount, report.IncludedListCount,
		report.WithheldCount, report.PendingCount, report.AbsentCount, report.ProvisionalCount)
	if report.SubtotalsCount > 0 {
		fmt.Fprintf(output, "  the subtotals of %d rows are verified too\n", report.SubtotalsCount)
	}
	if report.ReactiveCount > 0 {
		fmt.Fprintf(output, "  the reactive energy of %d rows is verified too\n", report.ReactiveCount)
	}
	for index, absence := range report.Absences {
		if index == maxListedAbsences {
			fmt.Fprintf(output, "  and rows of %d more neighborhoods\n", len(report.Absences)-index)
			break
		}
		fmt.Fprintf(output, "  neighborhood %q: %d absent, the first at %s\n", absence.Neighborhood,
			absence.RowCount, timing.StartTime(absence.FirstInterval).Format(time.RFC3339))
	}
}
