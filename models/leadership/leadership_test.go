package leadership

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var checksLargeModels = flag.Bool("large", false, "also check the models that take minutes and gigabytes")

func expectResult(t *testing.T, name string, model interface{ Check() Result }, expected Property) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		result := model.Check()
		if result.Violated != expected {
			t.Errorf("the violated property is %q, expected %q", result.Violated, expected)
		}
		t.Logf("%d states\n%s", result.StateCount, strings.Join(result.Trace, "\n"))
	})
}

func expectNoViolation(t *testing.T, models ...Model) {
	for _, m := range models {
		expectResult(t, fmt.Sprintf("replicas=%d,terms=%d,restarts=%d,disk_losses=%d,restore=%t",
			m.ReplicaCount, m.TermCount, m.RestartCount, m.DiskLossCount, m.AllowsRestore), m, "")
	}
}

// Each weakening has a counterexample in one of these models, and the rules have none.
var (
	restartModel  = Model{ReplicaCount: 3, TermCount: 2, RestartCount: 1}
	diskLossModel = Model{ReplicaCount: 3, TermCount: 2, RestartCount: 1, DiskLossCount: 1}
	restoreModel  = Model{ReplicaCount: 3, TermCount: 2, AllowsRestore: true}
)

func TestSmallModels(t *testing.T) {
	t.Parallel()
	expectNoViolation(t, restartModel, diskLossModel, restoreModel,
		Model{ReplicaCount: 3, TermCount: 1, RestartCount: 3, DiskLossCount: 2})
}

func TestLargeModels(t *testing.T) {
	if !*checksLargeModels {
		t.Skip("requires -large")
	}
	expectNoViolation(t,
		Model{ReplicaCount: 3, TermCount: 2, RestartCount: 3, DiskLossCount: 2, AllowsRestore: true},
		Model{ReplicaCount: 3, TermCount: 3, RestartCount: 1, DiskLossCount: 1},
		Model{ReplicaCount: 4, TermCount: 2},
		Model{ReplicaCount: 5, TermCount: 1, RestartCount: 2, DiskLossCount: 2},
	)
}

func TestEachWeakeningViolatesAProperty(t *testing.T) {
	t.Parallel()
	for weakening, test := range map[Weakening]struct {
		model    Model
		expected Property
	}{
		KeepFenceForNewLeader:  {restartModel, IncludedReceipts},
		FreezeUnderOldFence:    {restartModel, IncludedReceipts},
		SyncUnderOldFence:      {restartModel, IncludedReceipts},
		AppendFromOldLeader:    {restartModel, IncludedReceipts},
		KeepLeadingAfterSync:   {restartModel, IncludedReceipts},
		ForgetFenceInRestart:   {restartModel, IncludedReceipts},
		KeepFenceInRestore:     {restoreModel, IncludedReceipts},
		SealBeforeMerge:        {restartModel, IncludedReceipts},
		MergeOnlyMajority:      {diskLossModel, IncludedReceipts},
		FinalizeCount:          {restartModel, NoLostTotal},
		ExpireByServerClock:    {restartModel, NoLostTotal},
		AckProvisional:         {restartModel, TrueAcks},
		ReceiptBeforeFsync:     {restartModel, DurableReceipts},
		ReceiptFromMinority:    {diskLossModel, DurableReceipts},
		AckWithReceipt:         {restartModel, TrueAcks},
		AckOwnProposal:         {restartModel, TrueAcks},
		AckHeldAsWithheld:      {restoreModel, TrueAcks},
		AcceptSecondFreeze:     {restartModel, Finality},
		RestoreWithoutHold:     {restoreModel, Finality},
		FreezeOnlyWithMajority: {restartModel, Progress},
	} {
		model := test.model
		model.Weakening = weakening
		expectResult(t, string(weakening), model, test.expected)
	}
}
