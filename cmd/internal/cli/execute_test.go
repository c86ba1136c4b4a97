package cli_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
)

type failingWriter struct{ err error }

func (w failingWriter) Write([]byte) (int, error) { return 0, w.err }

func TestCommandFailsIfItsOutputCannotBeWritten(t *testing.T) {
	for writeErr, expected := range map[error]error{syscall.ENOSPC: syscall.ENOSPC, syscall.EPIPE: nil} {
		root := &cobra.Command{Use: "root"}
		root.AddCommand(&cobra.Command{Use: "print", RunE: func(command *cobra.Command, _ []string) error {
			return cli.Confirmf(command, nil, "done")
		}})
		root.SetOut(failingWriter{writeErr})
		root.SetArgs([]string{"print"})
		if err := cli.Execute(t.Context(), root); !errors.Is(err, expected) {
			t.Errorf("with %v the result is %v, expected %v", writeErr, err, expected)
		}
	}
}
