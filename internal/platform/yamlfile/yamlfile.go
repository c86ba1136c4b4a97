// Package yamlfile reads and writes YAML strictly. Every error names the file.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// typeErrorRewrites replace the Go type names in the decoder's messages.
var typeErrorRewrites = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`field (.*) not found in type .*`), "unknown key $1"},
	{
		regexp.MustCompile("cannot unmarshal !!float `.inf` into u?int.*"),
		"expected a whole number without a decimal point",
	},
	{
		regexp.MustCompile(`cannot unmarshal !!(.*) into u?int\d*$`),
		"found $1, expected an unquoted whole number in the key's range",
	},
	{regexp.MustCompile(`cannot unmarshal !!(.*) into float64$`), "found $1, expected an unquoted number such as 0.08"},
	{
		regexp.MustCompile(`cannot unmarshal !!(.*) into time.Duration$`),
		"found $1, expected a duration such as 90s or 1h30m",
	},
	{regexp.MustCompile(`cannot unmarshal !!(.*) into \[\].*`), "found $1, expected a list"},
}

const maxFileSize = 4 << 20

// Read decodes the file at path into destination. An unknown key is an
// error that names the key and its line.
func Read(path string, destination any) error {
	content, err := ReadBytes(path)
	if err != nil {
		return err
	}
	return Decode(path, content, destination)
}

// Encode encodes a value of one of the program's own file types.
func Encode(value any) []byte {
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(value), encoder.Close()); err != nil {
		panic(fmt.Sprintf("config: encode %T: %v", value, err))
	}
	return buffer.Bytes()
}

// ReadBytes returns the content of a configuration file, which has at most 4 MiB.
func ReadBytes(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if len(content) > maxFileSize {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxFileSize)
	}
	return content, err
}

// Decode is Read for content, which errors call path.
func Decode(path string, content []byte, destination any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	err := decoder.Decode(destination)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%s is empty", path)
	}
	if err == nil {
		err = errors.Join(checkNoMoreDocuments(decoder), checkIntegers(content, reflect.TypeOf(destination).Elem()))
	}
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		for index := range typeError.Errors {
			for _, rewrite := range typeErrorRewrites {
				typeError.Errors[index] = rewrite.pattern.ReplaceAllString(typeError.Errors[index], rewrite.replacement)
			}
		}
		err = errors.New(strings.Join(typeError.Errors, "\n  "))
	} else if document := new(yaml.Node); err != nil && yaml.Unmarshal(content, document) == nil {
		path += locateInvalidValue(document, document, reflect.TypeOf(destination).Elem())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// locateInvalidValue returns the keys below node that lead to the first value whose own
// type rejects it, each after ": ". The decoder gives such an error no position, so
// this decodes document with one child of node at a time.
func locateInvalidValue(document, node *yaml.Node, fileType reflect.Type) string {
	width := 1
	if node.Kind == yaml.MappingNode {
		width = 2
	}
	for child := range slices.Chunk(node.Content, width) {
		node.Content = child
		if err := document.Decode(reflect.New(fileType).Interface()); err == nil ||
			errors.As(err, new(*yaml.TypeError)) {
			continue
		}
		keys := locateInvalidValue(document, child[width-1], fileType)
		if node.Kind == yaml.MappingNode {
			return fmt.Sprintf(": %s (line %d)%s", child[0].Value, child[0].Line, keys)
		}
		return keys
	}
	return ""
}

func checkNoMoreDocuments(decoder *yaml.Decoder) error {
	for {
		var document any
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || document != nil {
			return errors.New("expected one YAML document; remove the --- line that starts another")
		}
	}
}

// checkIntegers fails if content has a number with a decimal point where fileType
// has an integer, which the decoder truncates silently. It decodes content with
// each such number replaced by infinity, which only a float accepts.
func checkIntegers(content []byte, fileType reflect.Type) error {
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return err
	}
	replaceDecimals(&document)
	return document.Decode(reflect.New(fileType).Interface())
}

func replaceDecimals(node *yaml.Node) {
	if node.Tag == "!!float" && strings.Contains(node.Value, ".") {
		node.Value = ".inf"
	}
	for _, child := range node.Content {
		replaceDecimals(child)
	}
}

// CheckVersion checks the value of a file's format_version key.
func CheckVersion(actual, expected int) error {
	if actual != expected {
		return fmt.Errorf("format_version is %d, expected %d", actual, expected)
	}
	return nil
}
