package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/config"
)

// tokenVariable holds the API token. No flag does, because other users can read a
// process's arguments.
const tokenVariable = "FOGSUM_TOKEN"

// apiFlags locate the totals API.
type apiFlags struct {
	configPath, caPath, tokenPath string
	urls                          []string
}

func (f *apiFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.configPath, "config", "",
		"operator configuration, which provides --url and --ca (default without --url: $"+configVariable+")")
	flags.StringSliceVar(&f.urls, "url", nil, "URLs of the center nodes, as in https://center-0:7412")
	flags.StringVar(&f.caPath, "ca", "",
		"certificate of the deployment's certificate authority (default: the system's roots)")
	flags.StringVar(&f.tokenPath, "token-file", "", "file that holds the API token (default: $"+tokenVariable+")")
}

func (f *apiFlags) newClient() (*client.Client, error) {
	clientConfig, err := f.loadClientConfig()
	if err != nil {
		return nil, err
	}
	return client.New(clientConfig)
}

func (f *apiFlags) loadClientConfig() (clientConfig client.Config, err error) {
	clientConfig = client.Config{URLs: f.urls, CAFile: f.caPath}
	if len(f.urls) == 0 {
		f.configPath = cmp.Or(f.configPath, os.Getenv(configVariable))
	}
	if f.configPath != "" {
		operator, err := config.LoadOperator(f.configPath)
		if err != nil {
			return clientConfig, err
		}
		if clientConfig.CAFile = cmp.Or(f.caPath, operator.TLS.CA); len(f.urls) == 0 {
			clientConfig.URLs = operator.APIURLs
		}
	}
	if len(clientConfig.URLs) == 0 {
		return clientConfig,
			errors.New("no center node is given: pass --url, or --config with an operator configuration")
	}
	clientConfig.Token, err = f.readToken()
	return clientConfig, err
}

func (f *apiFlags) readToken() (string, error) {
	source, text := "$"+tokenVariable, os.Getenv(tokenVariable)
	if f.tokenPath != "" {
		content, err := os.ReadFile(f.tokenPath)
		if err != nil {
			return "", fmt.Errorf("--token-file: %w", err)
		}
		source, text = f.tokenPath, string(content)
	} else if text == "" {
		return "", fmt.Errorf("no API token is given: set %s or pass --token-file; `fogsum token create NAME` "+
			"prints a new one", tokenVariable)
	}
	words := strings.Fields(strings.TrimPrefix(text, "\ufeff"))
	if len(words) != 1 {
		return "", fmt.Errorf("%s holds %d words, expected only the API token", source, len(words))
	}
	return words[0], nil
}
