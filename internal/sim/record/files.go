package record

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

const (
	// CompressedSuffix ends the name of a gzip-compressed file.
	CompressedSuffix = ".gz"
	maxLineSize      = 16 << 20
	bufferSize       = 256 << 10
)

// Writer streams values to a JSON Lines file. It is safe for concurrent use.
type Writer[T any] struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer
	output     io.Writer
	err        error
}

// NewWriter creates the file name in directory.
func NewWriter[T any](directory, name string, compress bool) (*Writer[T], error) {
	if compress {
		name += CompressedSuffix
	}
	file, err := os.Create(filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	w := &Writer[T]{file: file, output: file}
	if compress {
		w.compressor = gzip.NewWriter(file)
		w.output = w.compressor
	}
	return w, nil
}

// Write appends values with one write call. Close returns its error.
func (w *Writer[T]) Write(values ...T) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	var err error
	for index := 0; index < len(values) && err == nil; index++ {
		err = encoder.Encode(&values[index])
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		_, err = w.output.Write(buffer.Bytes())
	}
	if w.err == nil {
		w.err = err
	}
}

// Close closes the file, and returns the first error of any Write.
func (w *Writer[T]) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.compressor != nil {
		w.err = errors.Join(w.err, w.compressor.Close())
	}
	return errors.Join(w.err, w.file.Close())
}

// WriteLines writes a whole JSON Lines file.
func WriteLines[T any](directory, name string, compress bool, values []T) error {
	writer, err := NewWriter[T](directory, name, compress)
	if err != nil {
		return err
	}
	writer.Write(values...)
	return writer.Close()
}

// ReadLines calls visit for each value of the JSON Lines file at path, or of its
// compressed form. If neither exists, the error matches fs.ErrNotExist.
func ReadLines[T any](path string, visit func(*T) error) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if compressed, openErr := os.Open(path + CompressedSuffix); openErr == nil {
			file, err = compressed, nil
		}
	}
	if err != nil {
		return err
	}
	defer file.Close()
	var input io.Reader = file
	if filepath.Ext(file.Name()) == CompressedSuffix {
		if input, err = gzip.NewReader(file); err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
	}
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, bufferSize), maxLineSize)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		var value T
		if err = json.Unmarshal(scanner.Bytes(), &value); err == nil {
			err = visit(&value)
		}
		if err != nil {
			break
		}
	}
	if err = errors.Join(err, scanner.Err()); err != nil {
		return fmt.Errorf("%s: line %d: %w", file.Name(), lineNumber, err)
	}
	return nil
}

// ReadAllLines returns the values that ReadLines visits.
func ReadAllLines[T any](path string) (values []T, err error) {
	err = ReadLines(path, func(value *T) error {
		values = append(values, *value)
		return nil
	})
	return values, err
}

// WriteJSON writes value to the file name in directory.
func WriteJSON(directory, name string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, name), append(content, '\n'), 0o644)
}

// ReadJSON decodes the file name in directory into destination.
func ReadJSON(directory, name string, destination any) error {
	path := filepath.Join(directory, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, destination); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
