// Command fogsum-authority is "fogsum authority" as a program of its own, which
// contains no server, database or operator code.
package main

import (
	"context"
	"fmt"
	"os"

	"fogsum.example/fogsum/cmd/internal/authoritycmd"
	"fogsum.example/fogsum/cmd/internal/cli"
)

func main() {
	command := authoritycmd.NewCommand("fogsum-authority")
	command.SilenceUsage, command.SilenceErrors = true, true
	if err := cli.Execute(context.Background(), command); err != nil {
		fmt.Fprintln(os.Stderr, "fogsum-authority:", err)
		os.Exit(1)
	}
}
