package export

import (
	"cmp"
	_ "embed"
	"encoding/xml"
	"fmt"
	"io"
	"slices"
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
	// These follow the path of a UsagePoint.
	espiActiveReading, espiReactiveReading = "/MeterReading/1", "/MeterReading/2"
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

var espiPhaseCodes = map[string]int{"A": 128, "B": 64, "C": 32}

//go:embed espi.xml.tmpl
var espiTemplateText string

var loadESPITemplates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Parse(espiTemplateText))
})

// espiWriter writes a Green Button feed with one UsagePoint for each neighborhood, and one for each of its labels.
// Reactive energy is a second MeterReading of the neighborhood's UsagePoint.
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
	// usagePoints has the paths of the neighborhood's UsagePoints, and phases those whose ReadingType is written.
	usagePoints map[string]string
	phases      []string
	// reactiveUsagePoint is the last one that has got a MeterReading of reactive energy, or "".
	reactiveUsagePoint string

	// Phase is that of the entries being written, or "".
	Phase                   string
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
		w.neighborhood, w.usagePoints = total.Neighborhood, map[string]string{}
	}
	whole := client.Subtotal{
		TotalWh: total.TotalWh, IncludedCount: total.IncludedCount, EnrolledCount: total.EnrolledCount,
	}
	usagePoint := w.ensureUsagePoint(total, "")
	w.writeBlock(usagePoint+espiActiveReading, total, whole)
	if whole.TotalWh = total.TotalVarh; total.TotalVarh != nil {
		w.ensureReactiveReading(usagePoint)
		w.writeBlock(usagePoint+espiReactiveReading, total, whole)
	}
	for _, subtotal := range total.Subtotals {
		w.writeBlock(w.ensureUsagePoint(total, subtotal.Label)+espiActiveReading, total, subtotal)
	}
	return w.err
}

// GetPhaseCode returns the PhaseCode of w.Phase, or 0.
func (w *espiWriter) GetPhaseCode() int { return espiPhaseCodes[w.Phase] }

// ensureUsagePoint returns the path of the UsagePoint of one label of total, or of the whole neighborhood if label
// is "". It writes the entries of a new one.
func (w *espiWriter) ensureUsagePoint(total *client.Total, label string) string {
	series, name := "Neighborhood/", total.Name
	if w.Phase = ""; label != "" {
		series = fmt.Sprintf("Subtotal/%s/%q/", total.SubtotalsBy, label)
		name = fmt.Sprintf("%s, %s %s", name, total.SubtotalsBy, label)
	}
	if path, isWritten := w.usagePoints[series]; isWritten {
		return path
	}
	if total.SubtotalsBy == client.SubtotalsByPhase && espiPhaseCodes[label] != 0 {
		if w.Phase = label; !slices.Contains(w.phases, label) {
			w.phases = append(w.phases, label)
			w.render("readingType")
		}
	}
	var escaped strings.Builder
	w.err = cmp.Or(w.err, xml.EscapeText(&escaped, []byte(name)))
	w.EscapedName = escaped.String()
	w.UsagePoint = espiResources + "UsagePoint/" + w.DeriveUUID(series+total.Neighborhood)
	w.usagePoints[series] = w.UsagePoint
	w.render("usagePoint")
	return w.UsagePoint
}

// ensureReactiveReading writes the entries that precede the first reactive energy of usagePoint.
func (w *espiWriter) ensureReactiveReading(usagePoint string) {
	if w.reactiveUsagePoint == usagePoint {
		return
	}
	if w.reactiveUsagePoint == "" {
		w.render("reactiveReadingType")
	}
	w.UsagePoint, w.reactiveUsagePoint = usagePoint, usagePoint
	w.render("reactiveReading")
}

// writeBlock writes value, which is total, its reactive energy or one of its subtotals, if it is published.
func (w *espiWriter) writeBlock(meterReading string, total *client.Total, value client.Subtotal) {
	if value.TotalWh == nil || w.err != nil {
		return
	}
	blocks, start, quality := meterReading+"/IntervalBlock", total.Start.Unix(), ""
	if value.IncludedCount < value.EnrolledCount {
		quality = espiPartialQuality
	}
	_, w.err = fmt.Fprintf(w.output, espiBlock, w.DeriveUUID(blocks+"/"+strconv.FormatInt(start, 10)), blocks,
		start, w.IntervalSeconds, *value.TotalWh, quality, value.IncludedCount, value.EnrolledCount,
		total.SettledAt.Format(time.RFC3339))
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
