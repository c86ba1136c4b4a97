package export_test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

type espiEntry struct {
	ID         string    `xml:"id"`
	Title      string    `xml:"title"`
	Text       string    `xml:",innerxml"`
	UsagePoint *struct{} `xml:"content>UsagePoint"`
	LocalTime  *struct {
		Values []string `xml:",any"`
	} `xml:"content>LocalTimeParameters"`
	Reading *struct {
		Start   int64 `xml:"timePeriod>start"`
		Value   int64 `xml:"value"`
		Quality []int `xml:"ReadingQuality>quality"`
	} `xml:"content>IntervalBlock>IntervalReading"`
}

func exportEntries(t *testing.T, c *client.Client, query client.Query) []espiEntry {
	t.Helper()
	var output bytes.Buffer
	apitest.RequireNoError(t, c.ExportTotals(t.Context(), query, "espi", &output))
	var feed struct {
		Author  string      `xml:"author>name"`
		Entries []espiEntry `xml:"entry"`
	}
	apitest.RequireNoError(t, xml.Unmarshal(output.Bytes(), &feed))
	checkText(t, "author", "fogsum", feed.Author)
	return feed.Entries
}

func TestESPIOmitsUnpublishedTotalsAndMarksPartialOnes(t *testing.T) {
	state := apitest.NewState(2, 2, firstInterval)
	state.Publish(0, firstInterval, 1<<33)
	state.Outcomes[0].ReportedCount = 20
	state.Publish(1, firstInterval, 0)
	state.Withhold(1, firstInterval+1, outcome.ReasonDropout)
	state.Publish(1, firstInterval+3, -1)
	var summary strings.Builder
	for _, entry := range exportEntries(t, apitest.StartCluster(t, 1, state).Client, client.Query{From: firstStart}) {
		if entry.UsagePoint != nil {
			fmt.Fprintln(&summary, entry.Title)
		} else if r := entry.Reading; r != nil {
			fmt.Fprintln(&summary, (r.Start-firstStart.Unix())/900, r.Value, r.Quality, entry.Title)
		}
	}
	checkText(t, "readings", `
n0
0 8589934592 [] 20 of 20 meters
n1
0 0 [18] 19 of 20 meters
3 -1 [18] 19 of 20 meters`, summary.String())
}

func TestESPIEntriesAreEqualInOverlappingExports(t *testing.T) {
	c, textByID := startSample(t), map[string]string{}
	whole := exportEntries(t, c, client.Query{From: firstStart})
	for _, entry := range whole {
		textByID[entry.ID] = entry.Text
	}
	part := exportEntries(t, c, client.Query{From: firstStart.Add(5 * time.Hour), To: firstStart.Add(30 * time.Hour)})
	checkText(t, "entry counts", "404 404 206", fmt.Sprint(len(whole), len(textByID), len(part)))
	for _, entry := range part {
		if text, exists := textByID[entry.ID]; !exists || entry.Reading != nil && text != entry.Text {
			t.Fatalf("entry %s is %q, expected %q", entry.ID, entry.Text, text)
		}
	}
}

func TestESPIDescribesTimeZone(t *testing.T) {
	c := startSample(t)
	// The values are dstEndRule, dstOffset, dstStartRule and tzOffset.
	for timeZone, expected := range map[string]string{
		"Asia/Kathmandu":      "FFFFFFFF 0 FFFFFFFF 20700",
		"America/New_York":    "B40E2000 3600 360E2000 -18000", // The second Sunday of March, the first of November.
		"Europe/Zurich":       "AE0E3000 3600 3E0E2000 3600",   // The last Sundays of March and October.
		"America/Santiago":    "422E0000 3600 922E0000 -14400", // The Sundays from September 2 and April 2 on.
		"Australia/Lord_Howe": "440E2000 1800 A40E2000 37800",
	} {
		entries := exportEntries(t, c, client.Query{TimeZone: timeZone})
		checkText(t, timeZone, expected, strings.Join(entries[1].LocalTime.Values, " "))
	}
}

func TestESPIMatchesSchema(t *testing.T) {
	directory := os.Getenv("FOGSUM_ESPI_SCHEMA_DIRECTORY")
	if directory == "" {
		t.Skip("set FOGSUM_ESPI_SCHEMA_DIRECTORY to the absolute path of a directory with espi.xsd, " +
			"atom.xsd and xml.xsd")
	}
	catalog := writeFile(t, "catalog.xml", `<catalog xmlns="urn:oasis:names:tc:entity:xmlns:xml:catalog">
		<uri name="https://www.w3.org/2001/03/xml.xsd" uri="`+filepath.Join(directory, "xml.xsd")+`"/></catalog>`)
	validateFeed := func(feed string) error {
		command := exec.CommandContext(t.Context(), apitest.RequireProgram(t, "xmllint"), "--nonet", "--noout",
			"--schema", filepath.Join(directory, "espi.xsd"), "-")
		command.Stdin, command.Env = strings.NewReader(feed), append(os.Environ(), "XML_CATALOG_FILES="+catalog)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("xmllint: %w\n%.2000s", err, output)
		}
		return nil
	}
	feed := exportTotals(t, startSample(t), "espi", client.Query{})
	apitest.RequireNoError(t, validateFeed(feed))
	apitest.RequireNoError(t, validateFeed(exportTotals(t, startNamed(t, specialNames...), "espi", client.Query{})))
	apitest.RequireNoError(t, validateFeed(exportTotals(t, startNamed(t), "espi", client.Query{})))
	apitest.RequireNoError(t, validateFeed(exportTotals(t, startSplit(t), "espi", client.Query{})))
	if validateFeed(strings.Replace(feed, "<value>-1<", "<value>none<", 1)) == nil {
		t.Error("xmllint accepts an invalid reading, so it does not check the content of entries")
	}
}
