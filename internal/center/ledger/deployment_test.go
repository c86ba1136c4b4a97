package ledger_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

func TestNodeWithAnotherDeploymentFileStops(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	for name, edit := range map[string]func(*deployment.Deployment){
		"interval":    func(d *deployment.Deployment) { d.Timing.Interval *= 2 },
		"cutoff":      func(d *deployment.Deployment) { d.Timing.Cutoff += time.Second },
		"deadline":    func(d *deployment.Deployment) { d.Timing.Deadline += time.Second },
		"id":          func(d *deployment.Deployment) { d.ID = []byte("another identity") },
		"signing key": func(d *deployment.Deployment) { d.CenterSigningKey = make([]byte, 32) },
	} {
		signer := c.Signer()
		signer.Deployment = new(*signer.Deployment)
		edit(signer.Deployment)
		if ledger.New(signer).Reload(c.Store) == nil {
			t.Errorf("a node with another %s loads the records", name)
		}
		if _, err := ledger.New(signer).Apply(keyvaluetest.NewMemoryStore(), 1, c.Log[0]); err == nil {
			t.Errorf("an empty node with another %s applies the log", name)
		}
	}
}

func TestFirstCommandAfterAnUpgradeFixesTheTiming(t *testing.T) {
	history := readReleaseHistories("f674837")[0]
	c := history.openCenter(len(history.Log))
	signer := c.Signer()
	signer.Deployment = new(*signer.Deployment)
	signer.Deployment.Timing.Cutoff += time.Second
	edited, store := ledger.New(signer), c.Store.Clone()
	if err := edited.Reload(store); err != nil {
		t.Fatal(err)
	}
	c.RegisterNodes(0)
	if _, err := edited.Apply(store, 1, c.Log[0]); err == nil {
		t.Error("a node with another cutoff applies the first command of format 4")
	}
}
