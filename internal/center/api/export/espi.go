package export

import (
	_ "embed"
	"encoding/xml"
	"fmt"
	"io"
	"strings"
	"sync"
	"text/template"
	"time"

	"github.com/google/uuid"

	"fogsum.example/fogsum/client"
)

const (
	espiResources = "/espi/1_1/resource/"
	// espiBlockReadings bounds an IntervalBlock, which is buffered because its
	// duration precedes its readings.
	espiBlockReadings = 96
	espiReading       = "<IntervalReading><timePeriod><duration>%d</duration><start>%d</start></timePeriod><value>%d</value></IntervalReading>\n"
)

//go:embed espi.xml.tmpl
var espiTemplateText string

var loadESPITemplates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Parse(espiTemplateText))
})

// espiWriter writes a Green Button feed with one UsagePoint for each neighborhood.
// ESPI has no code for a missing reading, so an unpublished total is omitted and
// ends the IntervalBlock. The templates read the exported fields.
type espiWriter struct {
	output io.Writer
	// err is the first error of output.
	err          error
	namespace    uuid.UUID
	neighborhood string

	Updated, ReadingTypes, UsagePoints        string
	UsagePoint, EscapedNeighborhood           string
	IntervalSeconds, BlockStart, BlockSeconds int64
	Readings                                  []byte
}

func newESPIWriter(output io.Writer, deploymentID []byte) Writer[client.Total] {
	w := &espiWriter{
		output:       output,
		namespace:    uuid.NewSHA1(uuid.Nil, deploymentID),
		Updated:      time.Now().UTC().Format(time.RFC3339),
		ReadingTypes: espiResources + "ReadingType",
		UsagePoints:  espiResources + "UsagePoint",
	}
	w.render("header")
	return w
}

// DeriveUUID returns an ID that is the same in every export of the deployment,
// so that an importer recognizes an entry that it already has.
func (w *espiWriter) DeriveUUID(name string) string {
	return uuid.NewSHA1(w.namespace, []byte(name)).String()
}

func (w *espiWriter) Write(total *client.Total) error {
	if w.IntervalSeconds == 0 {
		w.IntervalSeconds = int64(total.End.Sub(total.Start) / time.Second)
		w.render("readingType")
	}
	if total.Neighborhood != w.neighborhood {
		w.flushBlock()
		var escaped strings.Builder
		if err := xml.EscapeText(&escaped, []byte(total.Neighborhood)); err != nil {
			return err
		}
		w.neighborhood, w.EscapedNeighborhood = total.Neighborhood, escaped.String()
		w.UsagePoint = w.UsagePoints + "/" + w.DeriveUUID("Neighborhood/"+total.Neighborhood)
		w.render("usagePoint")
	}
	if total.TotalWh == nil {
		return w.err
	}
	start := total.Start.Unix()
	if start != w.BlockStart+w.BlockSeconds || w.BlockSeconds >= espiBlockReadings*w.IntervalSeconds {
		w.flushBlock()
		w.BlockStart = start
	}
	w.BlockSeconds += w.IntervalSeconds
	w.Readings = fmt.Appendf(w.Readings, espiReading, w.IntervalSeconds, start, *total.TotalWh)
	return w.err
}

func (w *espiWriter) Close() error {
	w.flushBlock()
	w.render("footer")
	return w.err
}

func (w *espiWriter) flushBlock() {
	if w.BlockSeconds > 0 {
		w.render("block")
	}
	w.BlockSeconds, w.Readings = 0, w.Readings[:0]
}

func (w *espiWriter) render(templateName string) {
	if w.err == nil {
		w.err = loadESPITemplates().ExecuteTemplate(w.output, templateName, w)
	}
}
