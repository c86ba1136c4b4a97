package node_test

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestQuarantineOutlivesARestore(t *testing.T) {
	if err := checkQuarantineAfterRestore(t, func(*harness) {}); err != nil {
		t.Error(err)
	}
}

func TestQuarantineOutlivesARestoreAndAFogRestart(t *testing.T) {
	knownbug.Expect(t, "restore-forgets-quarantine", "has 20 meters", func() error {
		return checkQuarantineAfterRestore(t, func(h *harness) { h.restartLeader(h.stores[0]) })
	})
}

func TestLateKeyOutlivesARestore(t *testing.T) {
	h := restoreWithoutLateKey(t, rpc.Code_CODE_OK)
	if err := h.checkIncludedCount(meterCount); err != nil {
		t.Error(err)
	}
}

func TestRefusedLateKeyBlocksNoTotal(t *testing.T) {
	h := restoreWithoutLateKey(t, rpc.Code_CODE_INVALID)
	if err := h.checkIncludedCount(meterCount - 1); err != nil {
		t.Error(err)
	}
}

func TestLateKeyOutlivesARestoreAndAFogRestart(t *testing.T) {
	knownbug.Expect(t, "restore-loses-late-key", "has 19 meters", func() error {
		h := restoreWithoutLateKey(t, rpc.Code_CODE_OK)
		h.restartLeader(h.stores[0])
		return h.checkIncludedCount(meterCount)
	})
}

func (h *harness) checkIncludedCount(expected int) error {
	h.runUntil(h.hasFreeze, nil)
	if count := slotset.Set(h.freezes[0].Included).Count(); count != expected {
		return fmt.Errorf("the first freeze has %d meters, expected %d", count, expected)
	}
	return nil
}

func checkQuarantineAfterRestore(t *testing.T, applyFault func(*harness)) error {
	h := newHarness(t, meterCount, nil, func(h *harness) {
		h.state.Diagnoses = []*rpc.Diagnosis{{Epoch: 1, Failed: slotset.New(0)}}
	})
	h.state = &rpc.GroupState{Revision: 2, SettledBefore: interval}
	h.isIncarnationStale, h.respond = true, h.answerDatagram
	applyFault(h)
	return h.checkIncludedCount(meterCount - 1)
}

// restoreWithoutLateKey returns a mesh whose last meter is dark, and has a stored report under a late key that
// the center has lost. The center answers an upload with uploadCode.
func restoreWithoutLateKey(t *testing.T, uploadCode rpc.Code) *harness {
	const slot = meterCount - 1
	h := newHarness(t, meterCount, nil)
	h.members[slot].EpochKey, h.config.Version, h.config.Epochs = keys.Public{}, 0, nil
	h.addEpoch(interval - 1)
	withoutKey, late := h.config.Epochs[0].Roster, roster.LateKey{Slot: slot, Key: keys.Public{9, slot}}
	withKey := schemetest.Must(schemetest.Must(roster.Parse(withoutKey)).AddLateKeys(late).MarshalBinary())
	setRoster := func(data []byte) { h.config.Version, h.config.Epochs[0].Roster = h.config.Version+1, data }
	setRoster(withKey)
	h.restartLeader(h.stores[0])
	h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
	h.advanceTime(time.Second)

	setRoster(withoutKey)
	h.isIncarnationStale, h.respond = true, h.answerSlotsBelow(slot)
	h.storeEpochKey = func() rpc.Code {
		if uploadCode == rpc.Code_CODE_OK {
			setRoster(withKey)
		}
		return uploadCode
	}
	return h
}
