package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"go.yaml.in/yaml/v3"
)

const maxFileSize = 4 << 20

// ReadYAML decodes the file at path into destination. An unknown key is an
// error that names the key and its line.
func ReadYAML(path string, destination any) error {
	content, err := readFile(path)
	if err != nil {
		return err
	}
	return decodeYAML(path, content, destination)
}

// EncodeYAML encodes a value of one of the program's own file types.
func EncodeYAML(value any) []byte {
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(value), encoder.Close()); err != nil {
		panic(fmt.Sprintf("config: encode %T: %v", value, err))
	}
	return buffer.Bytes()
}

func readFile(path string) ([]byte, error) {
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

func resolvePath(directory, key string, path *string) error {
	if *path == "" {
		return fmt.Errorf("%s is missing", key)
	}
	if !filepath.IsAbs(*path) {
		*path = filepath.Join(directory, *path)
	}
	return nil
}

// SplitAddress splits an address of the form HOST:PORT, whose host may be empty.
func SplitAddress(address string) (host string, port uint16, err error) {
	host, portText, splitErr := net.SplitHostPort(address)
	number, parseErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || parseErr != nil {
		return "", 0, fmt.Errorf("%q is not of the form HOST:PORT", address)
	}
	return host, uint16(number), nil
}

func checkAddresses(key string, addresses ...string) error {
	if len(addresses) == 0 {
		return fmt.Errorf("%s is missing", key)
	}
	for _, address := range addresses {
		if _, _, err := SplitAddress(address); err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	return nil
}
