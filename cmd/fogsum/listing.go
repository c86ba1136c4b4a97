package main

import (
	"context"
	"encoding/json"
	"io"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/operator/admin"
)

// listing is the output of a command that has --json.
type listing interface {
	json.Marshaler
	WriteText(io.Writer) error
}

// addListing makes command print the result of fetch, as text or as JSON.
func addListing(command *cobra.Command, fetch func(operatorCall) (listing, error)) *cobra.Command {
	printsJSON := command.Flags().Bool("json", false, "print JSON")
	return addOperatorFlags(command, func(call operatorCall) error {
		result, err := fetch(call)
		if err != nil {
			return err
		}
		return call.writeListing(result, *printsJSON)
	})
}

func (c operatorCall) writeListing(result listing, printsJSON bool) error {
	if printsJSON {
		return writeJSON(c.OutOrStdout(), result)
	}
	return result.WriteText(c.OutOrStdout())
}

func newListCommand(
	description string, fetch func(*admin.Client, context.Context) (*admin.Table, error),
) *cobra.Command {
	return addListing(&cobra.Command{Use: "list", Short: description, Args: cobra.NoArgs},
		func(call operatorCall) (listing, error) { return fetch(call.client, call.Context()) })
}

func newShowCommand(
	argument, description string, fetch func(*admin.Client, context.Context, string) (*admin.Description, error),
) *cobra.Command {
	return addListing(&cobra.Command{Use: "show " + argument, Short: description, Args: cobra.ExactArgs(1)},
		func(call operatorCall) (listing, error) { return fetch(call.client, call.Context(), call.arguments[0]) })
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
