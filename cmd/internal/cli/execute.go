package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/spf13/cobra"
)

// checkedWriter keeps the first error of output. It is safe for concurrent use.
type checkedWriter struct {
	mutex  sync.Mutex
	output io.Writer
	err    error
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	byteCount, err := w.output.Write(data)
	// A broken pipe ends the process, except for a service that has chosen to outlive its reader.
	if !errors.Is(err, syscall.EPIPE) {
		w.err = cmp.Or(w.err, err)
	}
	return byteCount, err
}

// Execute runs a program's root command. It also fails if any of the standard output could not be written.
func Execute(ctx context.Context, root *cobra.Command) error {
	output := &checkedWriter{output: root.OutOrStdout()}
	root.SetOut(output)
	if err := root.ExecuteContext(ctx); err != nil || output.err == nil {
		return err
	}
	return fmt.Errorf("the command has run, but its output is incomplete: %w", output.err)
}
