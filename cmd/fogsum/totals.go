package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/table"
)

func init() { rootCommand.AddCommand(newTotalsCommand()) }

type totalsFlags struct {
	apiFlags
	query                        client.Query
	from, to, format, outputPath string
}

func newTotalsCommand() *cobra.Command {
	var f totalsFlags
	command := &cobra.Command{
		Use:   "totals",
		Short: "Query or export the totals of a running cluster",
		Long: `Query or export the totals of a running cluster: by default, the latest closed
interval of every neighborhood. --period or --group-by sums the published totals,
gives their average and peak kW, and lists what each sum lacks.`,
		Example: `  fogsum totals --config operator-0/config.yaml
  fogsum totals --config operator-0/config.yaml --from 2027-01-01 --to 2027-02-01 --output january.parquet
  fogsum totals --url https://center-0:7412 --ca ca.pem --group-by feeder --period day --time-zone Europe/Zurich`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.exportTotals(command) },
	}
	f.register(command)
	flags := command.Flags()
	flags.StringArrayVar(&f.query.Neighborhoods, "neighborhood", nil,
		"ID or name of a neighborhood; may be repeated (default: all)")
	flags.StringArrayVar(&f.query.Feeders, "feeder", nil, "select the neighborhoods of a feeder; may be repeated")
	flags.StringArrayVar(&f.query.Substations, "substation", nil,
		"select the neighborhoods of a substation; may be repeated")
	flags.StringVar(&f.from, "from", "",
		"start of the range, as a date or a time (default: one interval before its end)")
	flags.StringVar(&f.to, "to", "", "exclusive end of the range (default: the latest close)")
	flags.StringVar(&f.query.TimeZone, "time-zone", "UTC",
		"IANA time zone of --from, --to, --period and the format espi")
	flags.StringVar(&f.query.Period, "period", "", "sum over each interval, hour, day or month")
	flags.StringVar(&f.query.GroupBy, "group-by", "", "sum over each neighborhood, feeder or substation, or the fleet")
	flags.StringVar(&f.query.Subtotals, "subtotals", "", "split each sum by its labels of phase or tariff_class")
	flags.BoolVar(&f.query.OmitMissing, "omit-missing", false, "only count the totals that a sum lacks, without a list")
	flags.BoolVar(&f.query.Included, "included", false,
		`list the included and the missing meters; needs the scope "meters" and jsonl or parquet`)
	flags.BoolVar(&f.query.Provisional, "provisional", true,
		"show a total that may still be published as withheld and not final; if false, as pending")
	flags.StringVar(&f.format, "format", "",
		strings.Join(export.ListFormatNames(), ", ")+" (default: by the extension of --output, or table)")
	flags.StringVarP(&f.outputPath, "output", "o", "",
		"file to create once the export is complete (default: standard output)")
	command.MarkFlagsMutuallyExclusive("included", "period")
	command.MarkFlagsMutuallyExclusive("included", "group-by")
	command.MarkFlagsMutuallyExclusive("included", "subtotals")
	return command
}

func (f *totalsFlags) exportTotals(command *cobra.Command) (err error) {
	query := f.query
	if query.From, err = parseTimeFlag("--from", f.from, query.TimeZone); err != nil {
		return err
	}
	if query.To, err = parseTimeFlag("--to", f.to, query.TimeZone); err != nil {
		return err
	}
	c, err := f.newClient()
	if err != nil {
		return err
	}
	defer c.Close()
	exportRows := c.ExportRollups
	if query.Period == "" && query.GroupBy == "" && query.Subtotals == "" && !query.OmitMissing {
		exportRows = c.ExportTotals
	}
	defaultFormat, permissions := "table", os.FileMode(0o666)
	if query.Included {
		defaultFormat, permissions = "jsonl", 0o600 // The lists show which homes are dark.
	}
	format := cmp.Or(f.format, export.InferFormatName(f.outputPath))
	write := func(output io.Writer) error {
		return exportRows(command.Context(), query, cmp.Or(format, defaultFormat), output)
	}
	if f.outputPath == "" || f.outputPath == "-" {
		return write(command.OutOrStdout())
	}
	if format == "" {
		return fmt.Errorf("--output is %s, whose extension names no format: pass --format with one of %s",
			f.outputPath, strings.Join(export.ListFormatNames(), ", "))
	}
	return atomicfile.Stream(f.outputPath, permissions, write)
}

func parseTimeFlag(flagName, text, timeZone string) (instant time.Time, err error) {
	location, err := loadTimeZone(timeZone)
	if err != nil {
		return instant, err
	}
	if text == "" {
		return instant, nil
	}
	if instant, err = table.ParseTime(text, location); err != nil {
		err = fmt.Errorf("%s: %w", flagName, err)
	} else if instant.IsZero() {
		instant = time.Unix(0, 0) // A query takes the zero time for an absent one.
	}
	return instant, err
}
