package export_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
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
