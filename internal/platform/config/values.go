package config

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
)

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
