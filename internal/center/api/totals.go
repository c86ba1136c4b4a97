package api

import (
	"cmp"
	"errors"
	"io"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// errPageFull stops a scan at the end of a page.
var errPageFull = errors.New("page is full")

func (s *server) serveTotals(c *call) error {
	format, limit, err := c.parseOutput()
	if err != nil {
		return err
	}
	selected, err := s.parseSelection(c, false)
	if err != nil {
		return err
	}
	location, err := c.parseTimeZone()
	if err != nil {
		return err
	}
	if err := s.checkHistory(c, selected.from, selected.to); err != nil {
		return err
	}
	scan := s.scanWithCurrentSites
	if format != nil && format.ByNeighborhood {
		scan = s.scanByNeighborhood
	}
	emitTotals := func(emit func(*client.Total) error) (nextCursor string, err error) {
		visit, rowCount := s.newTotalVisitor(c, emit), 0
		err = scan(c, selected, func(rowSpan *span, row *outcome.Outcome) error {
			if rowCount++; rowCount > limit {
				nextCursor = formatCursor(pageCursorPrefix, pageCursor{row.Interval, row.Neighborhood, selected.to})
				return errPageFull
			}
			return visit(rowSpan, row)
		})
		if errors.Is(err, errPageFull) {
			err = nil
		}
		return nextCursor, err
	}
	if format == nil {
		return sendPage(c, emitTotals)
	}
	if format.Name == "espi" && s.timing.Interval%time.Second != 0 {
		return newParameterError("format espi counts whole seconds, but the deployment's interval is %s",
			s.timing.Interval)
	}
	options := export.Options{DeploymentID: s.Signer.Deployment.ID, Location: location}
	if format.Name == "jsonl" {
		if options.Features, err = s.listFeatures(c, selected); err != nil {
			return err
		}
	}
	return sendFile(c, format, "totals", func(output io.Writer) export.Writer[client.Total] {
		return format.NewTotalWriter(output, options)
	}, emitTotals)
}

// listFeatures returns export.Options.Features for selected.
func (s *server) listFeatures(c *call, selected selection) ([]string, error) {
	features := s.Store.ListFeatures()
	if !c.withProvisional {
		return features, nil
	}
	for _, rowSpan := range selected.spans {
		count, oldest := s.Store.CountProvisional(rowSpan.neighborhood.Number)
		for interval := max(oldest, selected.from); count > 0 && interval < selected.to; interval++ {
			s.Store.YieldToPublication(c.ctx)
			row, err := s.Store.ReadProvisional(rowSpan.neighborhood.Number, interval)
			if err = cmp.Or(err, c.ctx.Err()); err != nil {
				return nil, err
			} else if row != nil && row.NoSupplyCount > 0 {
				return append(features, export.FeatureSupply), nil
			}
		}
	}
	return features, nil
}

// scanWithCurrentSites is scanByInterval. A long scan reads the directory again for its last intervals, whose
// totals may have been settled meanwhile.
func (s *server) scanWithCurrentSites(c *call, selected selection, visit visitor) (err error) {
	if boundary := selected.earliestChange; selected.from < boundary && boundary < selected.to {
		earlier := selected
		earlier.to, selected.from, selected.firstNeighborhood = boundary, boundary, 0
		if err := s.scanByInterval(c, earlier, visit); err != nil {
			return err
		}
		if selected.spans, selected.earliestChange, err = s.readSpans(c, false); err != nil {
			return err
		}
	}
	return s.scanByInterval(c, selected, visit)
}
