package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/trust"
)

func TestExportFollowsNewURLsThroughAnOutageWithoutItsTokenFile(t *testing.T) {
	const configPath, firstInterval = "deployment/operator-0/config.yaml", 2_000_000
	cluster := apitest.StartCluster(t, 3, apitest.NewState(1, 1, firstInterval))
	t.Chdir(t.TempDir())
	schemetest.Must(provision.Create("deployment", provision.Spec{
		Timing: apitest.Timing, Root: trust.NewSingleKeyRoot(trust.PublicKey{}),
		Centers: schemetest.Must(provision.NewCenterNodes(1, nil)),
	}))
	writeURL := func(url string) {
		var file config.OperatorFile
		apitest.RequireNoError(t, yamlfile.Read(configPath, &file))
		file.APIURLs = []string{url}
		apitest.RequireNoError(t, os.WriteFile(configPath, yamlfile.Encode(file), 0o600))
	}
	writeURL(cluster.Config.URLs[0])
	apitest.RequireNoError(t, os.WriteFile("token", []byte(apitest.Token), 0o600))
	command, result := newExportCommand(), make(chan error, 1)
	command.SetArgs([]string{"export", "--config", configPath, "--ca", cluster.Config.CAFile, "--token-file", "token"})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	go func() { result <- command.ExecuteContext(ctx) }()
	requireRunning := func(duration time.Duration) {
		select {
		case err := <-result:
			t.Fatalf("the export has ended with error %v", err)
		case <-time.After(duration):
		}
	}
	// Each call publishes a total of the next day.
	requireDayFiles := func(node, dayCount int) {
		cluster.Stores[node].Update(func(s *apitest.State) { s.Publish(0, uint32(firstInterval+96*dayCount), 1) })
		for len(schemetest.Must(filepath.Glob("export/*.jsonl"))) < dayCount {
			requireRunning(10 * time.Millisecond)
		}
	}
	cluster.Stores[2].Update(func(s *apitest.State) { s.Publish(0, firstInterval+96, 1) })
	requireDayFiles(0, 1)

	apitest.RequireNoError(t, os.Remove("token"))
	cluster.StopNode(1)
	writeURL(cluster.Config.URLs[1])
	requireRunning(configPollPeriod + 6*time.Second) // A request is retried for 5 s.
	writeURL("htt")                                  // The file is being copied.
	requireRunning(configPollPeriod + time.Second)
	writeURL(cluster.Config.URLs[2])
	requireDayFiles(2, 2)
	cancel()
	apitest.RequireNoError(t, <-result)
}
