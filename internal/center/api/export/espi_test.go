package export_test

import (
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
)

func TestESPIOmitsUnpublishedIntervals(t *testing.T) {
	var feed struct {
		Entries []struct {
			ID         string    `xml:"id"`
			Title      string    `xml:"title"`
			UsagePoint *struct{} `xml:"content>UsagePoint"`
			Start      int64     `xml:"content>IntervalBlock>interval>start"`
			Duration   int64     `xml:"content>IntervalBlock>interval>duration"`
			Values     []int64   `xml:"content>IntervalBlock>IntervalReading>value"`
		} `xml:"entry"`
	}
	apitest.RequireNoError(t, xml.Unmarshal([]byte(exportTotals(t, startSample(t), "espi", client.Query{})), &feed))
	var summary strings.Builder
	ids := map[string]bool{}
	for _, entry := range feed.Entries {
		if ids[entry.ID] = true; entry.UsagePoint != nil {
			fmt.Fprintf(&summary, "\n%s:", entry.Title)
		} else if offset := (entry.Start - firstStart.Unix()) / 900; len(entry.Values) > 0 {
			fmt.Fprintf(&summary, " [%d,%d) %d*%d",
				offset, offset+entry.Duration/900, len(entry.Values), entry.Values[0])
		}
	}
	checkText(t, "blocks", `
n0: [0,96) 96*8589934592 [96,192) 96*8589934592 [192,200) 8*8589934592
n1: [0,1) 1*0 [3,99) 96*-1 [99,195) 96*-1 [195,200) 5*-1`, summary.String())
	if len(ids) != len(feed.Entries) {
		t.Errorf("%d entries have %d distinct IDs", len(feed.Entries), len(ids))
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
	if validateFeed(strings.Replace(feed, "<value>-1<", "<value>none<", 1)) == nil {
		t.Error("xmllint accepts an invalid reading, so it does not check the content of entries")
	}
}
