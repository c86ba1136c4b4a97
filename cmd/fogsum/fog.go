package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/fog"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
)

func init() {
	var configPath string
	command := &cobra.Command{
		Use:   "fog",
		Short: "Run a fog node",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			fogConfig, err := config.LoadFog(configPath)
			if err != nil {
				return err
			}
			fog.TuneRuntime()
			ignoreBrokenPipes()
			return fog.Run(command.Context(), fogConfig, host.System(), slog.Default())
		},
	}
	command.Flags().StringVar(&configPath, "config", "/etc/fogsum/fog.yaml", "configuration `file`")
	rootCommand.AddCommand(command)
}
