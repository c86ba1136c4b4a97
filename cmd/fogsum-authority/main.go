// Command fogsum-authority is "fogsum authority" as a program of its own, which
// contains no server, database or operator code.
package main

import (
	"fmt"
	"os"

	"fogsum.example/fogsum/cmd/internal/authoritycmd"
)

func main() {
	command := authoritycmd.NewCommand("fogsum-authority")
	command.SilenceUsage, command.SilenceErrors = true, true
	if err := command.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "fogsum-authority:", err)
		os.Exit(1)
	}
}
