// Package cli holds the flags and prompts that the programs share.
package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

const day = 24 * time.Hour

// MaxCertificateValidity bounds the --valid-days of every kind of certificate.
const MaxCertificateValidity = 3650 * day

// NewParentCommand returns a command that only groups children, and fails for an
// unknown one.
func NewParentCommand(name, description string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(children...)
	return command
}

// Confirmf prints a line if err is nil, and returns err.
func Confirmf(command *cobra.Command, err error, format string, arguments ...any) error {
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), fmt.Sprintf(format, arguments...))
	}
	return err
}

// AddConfirmation gives command a --yes flag. The result fails unless that flag
// is set or the user answers the question with yes.
func AddConfirmation(command *cobra.Command) func(question string) error {
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	return func(question string) error {
		if *isConfirmed {
			return nil
		}
		fmt.Fprintf(command.ErrOrStderr(), "%s Type yes to continue: ", question)
		var answer string
		if _, err := fmt.Fscanln(command.InOrStdin(), &answer); err != nil || !strings.EqualFold(answer, "yes") {
			return errors.New("not confirmed, so nothing was changed; pass --yes in a script")
		}
		return nil
	}
}

// AddValidityFlag gives command a --valid-days flag, and returns its reader.
func AddValidityFlag(command *cobra.Command, defaultValidity, maxValidity time.Duration) func() (time.Duration, error) {
	dayCount := command.Flags().Int("valid-days", int(defaultValidity/day), "`days` until expiry")
	maxDayCount := int(maxValidity / day)
	return func() (time.Duration, error) {
		if *dayCount < 1 || *dayCount > maxDayCount {
			return 0, fmt.Errorf("--valid-days is %d, expected 1 to %d", *dayCount, maxDayCount)
		}
		return time.Duration(*dayCount) * day, nil
	}
}
