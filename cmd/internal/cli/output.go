package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
)

// irreplaceableFiles maps the start of each kind of file that no command can recreate to its description.
var irreplaceableFiles = map[string]string{
	"fogsum authority archive v": "an authority's archive",
	"-----BEGIN ":                "a key or a certificate",
}

// outputFlag is a pflag.Value for the path of a file that the command replaces.
type outputFlag string

func (f *outputFlag) String() string { return string(*f) }

func (f *outputFlag) Type() string { return "string" }

// Set fails if path is one of irreplaceableFiles. It leaves any error of the path itself to the write.
func (f *outputFlag) Set(path string) error {
	start := readFileStart(path)
	for prefix, description := range irreplaceableFiles {
		if bytes.HasPrefix(start, []byte(prefix)) {
			return fmt.Errorf("the file is %s, and must not be replaced", description)
		}
	}
	*f = outputFlag(path)
	return nil
}

// readFileStart returns nil unless path is a readable regular file.
func readFileStart(path string) []byte {
	const maxSize = 64
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, maxSize))
	return start
}

// AddOutputFlag gives command the required flag --output, a file for content.
func AddOutputFlag(command *cobra.Command, content string) *string {
	path := new(string)
	command.Flags().VarP((*outputFlag)(path), "output", "o", "`file` for "+content)
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return path
}
