package service_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func TestStatusAndExplainNameQuarantinedMeters(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 30))
	c.LeadMesh(0, 0, 1, 2)
	members := c.ReadLatestRoster(0).Members
	request := &rpc.SetDiagnosis{Fence: c.GetMesh(0).Fence, Diagnosis: &rpc.Diagnosis{
		Epoch: 1, Suspects: slotset.New(1), Failed: slotset.New(4), Unresponsive: slotset.New(9),
		WrongHolders: slotset.New(7),
	}}
	if result := c.RunOperation(1, 0, request); result.Code != rpc.Code_CODE_FENCED {
		t.Errorf("a follower's request returned %v", result)
	}
	centertest.RequireOK(c.RunOperation(0, 0, request))
	ids := []string{members[4].ID, members[9].ID}
	checkFindings(t, c,
		fmt.Sprint("quarantined_meters: Quarantined meters: "+
			"1 failed a test, 0 sent a malformed report, 1 ignored diagnosis. ", ids))
	finding := schemetest.Must(c.Explain(c.Store, "n0", 100, c.Now)).Quarantine
	if !slices.Equal(finding.GetMeterIds(), ids) || finding.Remedy == "" {
		t.Errorf("explanation has the finding %v, expected %v with a remedy", finding, ids)
	}

	request.Diagnosis = &rpc.Diagnosis{Epoch: 1, WrongHolders: slotset.New(7)}
	centertest.RequireOK(c.RunOperation(0, 0, request))
	c.SetClock(100, time.Minute)
	c.PublishInterval(0, 0, 100, slotset.NewFull(30))
	checkFindings(t, c, fmt.Sprintf("faulty_holders: Share holders that sent wrong responses: 1. [%s]", members[7].ID))
}

func TestDiagnosisOperationsRefuseUnknownEpochsAndSlots(t *testing.T) {
	c := newServingCenter(30)
	fence := c.GetMesh(0).Fence
	for _, request := range []proto.Message{
		&rpc.SetDiagnosis{Fence: fence}, &rpc.SetDiagnosis{Fence: fence, Diagnosis: &rpc.Diagnosis{Epoch: 2}},
		&rpc.SetDiagnosis{Fence: fence, Diagnosis: &rpc.Diagnosis{Epoch: 1, Failed: slotset.New(30)}},
		&rpc.CheckDiagnostic{Epoch: 2}, &rpc.CheckDiagnostic{Epoch: 1, Slots: slotset.New(30)},
	} {
		if result := c.RunOperation(0, 0, request); result.Code == rpc.Code_CODE_OK || result.IsZero ||
			len(result.State.Diagnoses) > 0 {
			t.Errorf("%T %v returned %v", request, request, result)
		}
	}
}
