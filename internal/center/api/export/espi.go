package export

import (
	_ "embed"
	"encoding/xml"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"text/template"
	"time"

	"github.com/google/uuid"

	"fogsum.example/fogsum/client"
)

const (
	espiResources = "/espi/1_1/resource/"
	// espiPartialQuality is "failed a validation check, but represents actual usage".
	espiPartialQuality = "<ReadingQuality><quality>18</quality></ReadingQuality>"
	// espiBlock is not a template, because it is written for every total.
	espiBlock = `<entry>
<id>urn:uuid:%[1]s</id>
<link rel="self" href="%[2]s/%[3]d" type="espi-entry/IntervalBlock"/>
<link rel="up" href="%[2]s" type="espi-feed/IntervalBlock"/>
<title>%[7]d of %[8]d meters</title>
<content><IntervalBlock xmlns="http://naesb.org/espi">
<interval><duration>%[4]d</duration><start>%[3]d</start></interval>
<IntervalReading>%[6]s
<timePeriod><duration>%[4]d</duration><start>%[3]d</start></timePeriod><value>%[5]d</value>
</IntervalReading></IntervalBlock></content>
<published>%[9]s</published>
<updated>%[9]s</updated>
</entry>
`
)

//go:embed espi.xml.tmpl
var espiTemplateText string

var loadESPITemplates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Parse(espiTemplateText))
})

// espiWriter writes a Green Button feed with one UsagePoint for each neighborhood.
// Each published total is an IntervalBlock, whose entry is therefore the same in
// every export, whatever its range. ESPI has no code for a missing reading, so an
// unpublished total is omitted. The templates read the exported fields.
type espiWriter struct {
	output io.Writer
	// err is the first error of output.
	err          error
	namespace    uuid.UUID
	location     *time.Location
	neighborhood string

	Updated, Resources      string
	UsagePoint, EscapedName string
	IntervalSeconds         int64
	LocalTime               localTimeParameters
}

func newESPIWriter(output io.Writer, options Options) Writer[client.Total] {
	w := &espiWriter{
		output: output, namespace: uuid.NewSHA1(uuid.Nil, options.DeploymentID), location: options.Location,
		Updated: time.Now().UTC().Format(time.RFC3339), Resources: espiResources,
	}
	w.render("header")
	return w
}

// DeriveUUID returns an ID that is the same in every export of the deployment,
// so that an importer recognizes an entry that it already has.
func (w *espiWriter) DeriveUUID(name string) string {
	return uuid.NewSHA1(w.namespace, []byte(name)).String()
}

// GetLocalTimePath returns the path of the LocalTimeParameters.
func (w *espiWriter) GetLocalTimePath() string {
	return espiResources + "LocalTimeParameters/" + w.DeriveUUID("TimeZone/"+w.location.String())
}

func (w *espiWriter) Write(total *client.Total) error {
	if w.IntervalSeconds == 0 {
		w.IntervalSeconds = int64(total.End.Sub(total.Start) / time.Second)
		w.LocalTime = describeLocalTime(total.Start.In(w.location))
		w.render("readingType")
		w.render("localTime")
	}
	if total.Neighborhood != w.neighborhood {
		var escaped strings.Builder
		if err := xml.EscapeText(&escaped, []byte(total.Name)); err != nil {
			return err
		}
		w.neighborhood, w.EscapedName = total.Neighborhood, escaped.String()
		w.UsagePoint = espiResources + "UsagePoint/" + w.DeriveUUID("Neighborhood/"+total.Neighborhood)
		w.render("usagePoint")
	}
	if total.TotalWh != nil && w.err == nil {
		w.err = w.writeBlock(total)
	}
	return w.err
}

func (w *espiWriter) writeBlock(total *client.Total) error {
	blocks, start, quality := w.UsagePoint+"/MeterReading/1/IntervalBlock", total.Start.Unix(), ""
	if total.IncludedCount < total.EnrolledCount {
		quality = espiPartialQuality
	}
	_, err := fmt.Fprintf(w.output, espiBlock, w.DeriveUUID(blocks+"/"+strconv.FormatInt(start, 10)), blocks,
		start, w.IntervalSeconds, *total.TotalWh, quality, total.IncludedCount, total.EnrolledCount,
		total.SettledAt.Format(time.RFC3339))
	return err
}

func (w *espiWriter) Close() error {
	w.render("footer")
	return w.err
}

func (w *espiWriter) render(templateName string) {
	if w.err == nil {
		w.err = loadESPITemplates().ExecuteTemplate(w.output, templateName, w)
	}
}
