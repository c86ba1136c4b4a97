package export

// Package parquet reads only the last column of a name, and converts types with loss: it
// truncates, and ignores a decimal scale. Another reader would then see unverified values.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"fogsum.example/fogsum/internal/platform/table"
)

// checkParquetColumns fails unless each column of file converts exactly to its own field of parquetRow.
// retyped.decodeInto checks the conversion of its columns.
func checkParquetColumns(file *parquet.File, retyped retypedColumns) error {
	schema, isPresent := parquet.SchemaOf(parquetRow{}), map[string]bool{}
	for _, field := range file.Schema().Fields() {
		name := field.Name()
		if table.IsAnnotation(name) && field.Leaf() {
			continue
		}
		if !slices.ContainsFunc(schema.Fields(), func(known parquet.Field) bool { return known.Name() == name }) {
			return newUnknownColumnError(name)
		} else if isPresent[name] {
			return fmt.Errorf("column %q occurs twice", name)
		}
		isPresent[name] = true
	}
	leaves := slices.DeleteFunc(slices.Clone(file.Metadata().Schema[1:]), func(element format.SchemaElement) bool {
		return !element.Type.Valid
	})
	for index, path := range file.Schema().Columns() {
		actual, _ := file.Schema().Lookup(path...)
		expected, isKnown := schema.Lookup(path...)
		if _, isRetyped := retyped[index]; isRetyped {
			expected, isKnown = actual, true
		}
		var err error
		switch {
		case table.IsAnnotation(path[0]):
		case !isKnown || actual.ColumnIndex != index || actual.MaxRepetitionLevel != expected.MaxRepetitionLevel:
			err = errors.New("its nesting differs from that of an export")
		case !isDeclaredAs(&leaves[index], actual.Node.Type()):
			err = errors.New("its type annotations contradict each other")
		default:
			for number, rowGroup := range file.RowGroups() {
				chunk, _ := rowGroup.ColumnChunks()[index].(*parquet.FileColumnChunk)
				metadata := &file.Metadata().RowGroups[number].Columns[index].MetaData
				err = cmp.Or(checkColumnValues(chunk, &metadata.Statistics, expected),
					checkPageIndexes(chunk, metadata))
				if err != nil {
					break
				}
			}
		}
		if err != nil {
			return fmt.Errorf("column %.60q: %w", strings.Join(path, "."), err)
		}
	}
	return nil
}

// isDeclaredAs reports whether the physical and converted types of element agree with columnType.
// Package parquet prefers the logical type, and other readers the converted type.
func isDeclaredAs(element *format.SchemaElement, columnType parquet.Type) bool {
	physical, converted := columnType.PhysicalType(), columnType.ConvertedType()
	return (physical == nil || *physical == element.Type.V) &&
		(!element.ConvertedType.Valid || converted != nil && *converted == element.ConvertedType.V)
}

// checkColumnValues fails unless each value of chunk converts exactly to the type of expected, and
// agrees with statistics and its Bloom filter. DuckDB trusts those, and sorts a column as offsets from its minimum.
func checkColumnValues(chunk parquet.ColumnChunk, statistics *format.Statistics, expected parquet.LeafColumn) error {
	actualType, expectedType := chunk.Type(), expected.Node.Type()
	isSameType := parquet.EqualTypes(actualType, expectedType)
	bounds, filter := parseRange(actualType, statistics), chunk.BloomFilter()
	reader := parquet.NewColumnChunkValueReader(chunk)
	defer reader.Close()
	var nullCount int64
	for values := make([]parquet.Value, 256); ; {
		count, err := reader.ReadValues(values)
		for _, value := range values[:count] {
			switch {
			case value.IsNull():
				nullCount++
			case !isSameType && !isLossless(value, actualType, expectedType):
				return fmt.Errorf("the stored value %.60q of type %s is not an exact %s",
					value.String(), actualType, expectedType)
			case !bounds.contains(value):
				return fmt.Errorf("the stored value %.60q is outside the range in its statistics", value.String())
			case filter != nil:
				if isPresent, err := filter.Check(value); !isPresent {
					return cmp.Or(err, fmt.Errorf("the stored value %.60q is not in its Bloom filter", value.String()))
				}
			}
		}
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	// Writers disagree on whether an empty list counts as null.
	hasStatistics := statistics.NullCount != 0 || !bounds.minimum.IsNull() || !bounds.maximum.IsNull()
	if hasStatistics && expected.MaxRepetitionLevel == 0 && nullCount != statistics.NullCount {
		return fmt.Errorf("it has %d nulls, and its statistics say %d", nullCount, statistics.NullCount)
	}
	return nil
}

// valueRange has inclusive bounds. A null bound is unlimited.
type valueRange struct {
	columnType       parquet.Type
	minimum, maximum parquet.Value
}

func parseRange(columnType parquet.Type, statistics *format.Statistics) valueRange {
	return valueRange{
		columnType,
		parseBound(columnType, statistics.MinValue, statistics.Min),
		parseBound(columnType, statistics.MaxValue, statistics.Max),
	}
}

func (r valueRange) contains(value parquet.Value) bool {
	return (r.minimum.IsNull() || r.columnType.Compare(value, r.minimum) >= 0) &&
		(r.maximum.IsNull() || r.columnType.Compare(value, r.maximum) <= 0)
}

// parseBound returns a minimum or maximum of a column's statistics, or null if it has none.
func parseBound(columnType parquet.Type, encoded, deprecated []byte) parquet.Value {
	if encoded == nil {
		encoded = deprecated
	}
	if encoded == nil {
		return parquet.NullValue()
	}
	return columnType.Kind().Value(encoded)
}

// isLossless reports whether value, of type actual, keeps its meaning as type expected.
func isLossless(value parquet.Value, actual, expected parquet.Type) bool {
	switch target := getLogicalType(expected).(type) {
	case *format.TimestampType:
		source, isTimestamp := getLogicalType(actual).(*format.TimestampType)
		return isTimestamp && (source.Unit.String() != "NANOS" || value.Int64()%1000 == 0) &&
			(source.Unit.String() != "MILLIS" || math.Abs(float64(value.Int64())) < math.MaxInt64/1e6)
	case nil:
		// A tool may infer an integer type for coverage_percent if each value is 100.
		return expected.Kind() == parquet.Double && isLossless(value, actual, parquet.Int(32).Type())
	case *format.IntType:
		number := getNumber(value)
		source, isInteger := getLogicalType(actual).(*format.IntType)
		return fitsInteger(number, target) &&
			(getLogicalType(actual) == nil || isInteger && fitsInteger(number, source))
	}
	return false
}

func getLogicalType(columnType parquet.Type) format.LogicalTypeValue {
	if logical := columnType.LogicalType(); logical != nil {
		return logical.Value
	}
	return nil
}

// getNumber returns the signed number that value stores, or NaN.
func getNumber(value parquet.Value) float64 {
	switch value.Kind() {
	case parquet.Int32:
		return float64(value.Int32())
	case parquet.Int64:
		return float64(value.Int64())
	case parquet.Float:
		return float64(value.Float())
	case parquet.Double:
		return value.Double()
	default:
		return math.NaN()
	}
}

// fitsInteger reports whether number is whole, exact in a float64, and in the range of integerType.
func fitsInteger(number float64, integerType *format.IntType) bool {
	minimum, limit := 0.0, math.Ldexp(1, min(int(integerType.BitWidth), 53))
	if integerType.IsSigned {
		minimum, limit = -limit/2, limit/2
	}
	return number == math.Trunc(number) && minimum <= number && number < limit
}
