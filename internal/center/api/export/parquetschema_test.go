package export_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
)

// replaceParquetField returns a file with total, in which fieldName has another tag, type and value.
func replaceParquetField(t *testing.T, total client.Total, fieldName, tag string, value any) string {
	t.Helper()
	fields := reflect.VisibleFields(reflect.TypeFor[client.Total]())
	values := make([]reflect.Value, len(fields))
	for index := range fields {
		if values[index] = reflect.ValueOf(total).Field(index); fields[index].Name == fieldName {
			values[index] = reflect.ValueOf(value)
			fields[index].Type, fields[index].Tag = values[index].Type(), reflect.StructTag(`parquet:"`+tag+`"`)
		}
	}
	row := reflect.New(reflect.StructOf(fields))
	for index := range values {
		row.Elem().Field(index).Set(values[index])
	}
	var content strings.Builder
	writer := parquet.NewWriter(&content)
	apitest.RequireNoError(t, writer.Write(row.Interface()))
	apitest.RequireNoError(t, writer.Close())
	return content.String()
}

func TestVerifyAcceptsOnlyLosslessParquetColumns(t *testing.T) {
	total := apitest.CollectRows(t, startNamed(t, "elm").ListTotals(t.Context(), client.Query{From: firstStart}))[0]
	for _, edit := range []struct {
		fieldName, tag string
		value          any
		isValid        bool
	}{
		{"TotalWh", "total_wh", -5.0, true},
		{"TotalWh", "total_wh", int32(-5), true},
		{"Interval", "interval", int64(total.Interval), true},
		{"Start", "interval_start,timestamp(nanosecond)", total.Start, true},
		{"Start", "interval_start,timestamp(millisecond)", total.Start, true},
		{"Reason", "reason", (*int32)(nil), true},
		{"SettledAt", "settled_at", (*deprecated.Int96)(nil), true},
		{"Feeder", "repeated", new(int64(999999)), false},
		{"TotalWh", "total_wh,decimal(1:18)", int64(-5), false},
		{"TotalWh", "total_wh", -5.9, false},
		{"TotalWh", "total_wh", uint64(1<<64 - 5), false},
		{"TotalWh", "total_wh", []int64{-5, 999999}, false},
		{"Interval", "interval", int64(total.Interval) + 1<<32, false},
		{"Start", "interval_start,timestamp(nanosecond)", total.Start.Add(time.Nanosecond), false},
		{"Included", "included", "forged", false},
	} {
		content := replaceParquetField(t, total, edit.fieldName, edit.tag, edit.value)
		// The writer cannot repeat a column, so a name of the same length is replaced.
		_, err := verifyContent(t, "parquet", strings.ReplaceAll(content, "repeated", "total_wh"))
		if (err == nil) != edit.isValid || err != nil && !strings.Contains(err.Error(), `column "`) {
			t.Errorf("%+v: error is %v, expected one that names the column only if the file is invalid", edit, err)
		}
	}
}

// Spark writes timestamps as INT96 by default: the nanoseconds of the day, then the Julian day.
func TestVerifyAcceptsAnINT96Timestamp(t *testing.T) {
	const secondsPerDay, julianDayOfUnixEpoch = 86400, 2440588
	total := apitest.CollectRows(t, startNamed(t, "elm").ListTotals(t.Context(), client.Query{From: firstStart}))[0]
	start := deprecated.Int64ToInt96(total.Start.Unix() % secondsPerDay * int64(time.Second))
	start[2] = uint32(total.Start.Unix()/secondsPerDay + julianDayOfUnixEpoch)
	for _, value := range []deprecated.Int96{
		start, {start[0] + 1, start[1], start[2]}, {start[0] + 1000, start[1], start[2]},
		{start[0], start[1], start[2] + 1},
	} {
		_, err := verifyContent(t, "parquet", replaceParquetField(t, total, "Start", "interval_start", value))
		if (err == nil) != (value == start) {
			t.Errorf("interval_start %v: error is %v, expected one unless it is %v", value, err, start)
		}
	}
}

func TestVerifyRefusesAlteredParquetIndexes(t *testing.T) {
	totals := apitest.CollectRows(t, startNamed(t, "elm").ListTotals(t.Context(), client.Query{From: firstStart}))
	var buffer bytes.Buffer
	apitest.RequireNoError(t, parquet.Write(&buffer, totals[:1], parquet.DataPageStatistics(true),
		parquet.BloomFilters(parquet.SplitBlockFilter(10, "total_wh"))))
	intact := buffer.Bytes()
	_, err := verifyContent(t, "parquet", buffer.String())
	apitest.RequireNoError(t, err)
	file, err := parquet.OpenFile(bytes.NewReader(intact), int64(len(intact)))
	apitest.RequireNoError(t, err)
	column, _ := file.Schema().Lookup("total_wh")
	chunk := &file.Metadata().RowGroups[0].Columns[column.ColumnIndex]
	replaceBounds := func(section []byte) {
		copy(section, bytes.Replace(section, []byte("\x08\xfb\xff\xff"), []byte("\x08\xfa\xff\xff"), 4))
	}
	for expected, alter := range map[string]func([]byte){
		"column index": func(data []byte) { replaceBounds(data[chunk.ColumnIndexOffset:][:chunk.ColumnIndexLength]) },
		"the page at": func(data []byte) {
			replaceBounds(data[chunk.MetaData.DataPageOffset:][:chunk.MetaData.TotalCompressedSize])
		},
		// The first page's offset follows the headers of a field, its list and the list's first field.
		"offset index": func(data []byte) { data[chunk.OffsetIndexOffset+3] ^= 2 },
		"Bloom filter": func(data []byte) {
			clear(data[chunk.MetaData.BloomFilterOffset+int64(chunk.MetaData.BloomFilterLength)-32:][:32])
		},
	} {
		altered := bytes.Clone(intact)
		alter(altered)
		if _, err := verifyContent(t, "parquet", string(altered)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestVerifyRefusesAlteredParquetStatistics(t *testing.T) {
	content := exportTotals(t, startNamed(t, "elm"), "parquet", client.Query{})
	footerStart := len(content) - 8 - int(binary.LittleEndian.Uint32([]byte(content[len(content)-8:])))
	encode := func(value int64) string { return string(binary.LittleEndian.AppendUint64(nil, uint64(value))) }
	for _, bound := range []int64{999999, -6} {
		footer := strings.ReplaceAll(content[footerStart:], encode(-5), encode(bound))
		_, err := verifyContent(t, "parquet", content[:footerStart]+footer)
		if !strings.Contains(fmt.Sprint(err), `column "total_wh": the stored value "-5" is outside`) {
			t.Errorf("with the bounds %d: error is %v, expected one about the statistics", bound, err)
		}
	}
}

func TestVerifyAcceptsTheStatisticsOfMjsonRowGroups(t *testing.T) {
	const neighborhoodCount, intervalCount = 180, 100
	state := apitest.NewState(neighborhoodCount, 7, firstInterval)
	state.Neighborhoods[3].Sites[0].Name = strings.Repeat("Zürichberg ", 20)
	for offset := range uint32(intervalCount) {
		for number := range uint32(neighborhoodCount) {
			if (number+offset)%50 > 0 {
				state.Publish(number, firstInterval+offset, int64(number*offset)-5000)
			}
		}
	}
	content := exportTotals(t, apitest.StartCluster(t, 1, state).Client, "parquet", client.Query{Included: true})
	rewritten := rewriteExport(t, writeFile(t, "totals.parquet", content), "FROM export ORDER BY total_wh", "parquet")
	for _, content := range []string{content, rewritten} {
		var rowCount int
		err := export.ReadTotals(writeFile(t, "totals", content), "parquet", func(_ int, total *client.Total) error {
			if total.Final == (total.Signature != "") {
				rowCount++
			}
			return nil
		})
		if err != nil || rowCount != neighborhoodCount*intervalCount {
			t.Errorf("read %d rows with error %v, expected %d", rowCount, err, neighborhoodCount*intervalCount)
		}
	}
}

// PyArrow 25 saved the file with data_page_version="2.0", data_page_size=1 and write_batch_size=1.
func TestVerifyAcceptsEmptyPagesOfAList(t *testing.T) {
	report, err := export.VerifyFile(t.Context(), apitest.Signer.Deployment, "testdata/empty-pages.parquet", "parquet")
	if err != nil || report.PublishedCount != 2 {
		t.Errorf("verified %d published totals with error %v, expected 2", report.PublishedCount, err)
	}
}
