package api

import (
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
	return sendFile(c, format, "totals", func(output io.Writer) export.Writer[client.Total] {
		return format.NewTotalWriter(output, export.Options{DeploymentID: s.Signer.Deployment.ID, Location: location})
	}, emitTotals)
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
