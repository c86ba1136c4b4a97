package service

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// partSize is the size in bytes at which bulk data is split into log entries, so
// that a freeze never queues behind much of it.
const partSize = 1 << 20

// ApplyChange verifies an operator's change and commits it atomically. It returns
// the number of new rosters. uploadID is as ledgerpb.Upload describes. It clears change.ExpectedChangeCount.
func (s *Service) ApplyChange(
	ctx context.Context, propose ProposeFunc, change *rpc.ApplyRequest, uploadID uint64,
) (int, error) {
	upload := &ledgerpb.Upload{
		Id: uploadID, ExpectedChangeCount: new(s.ledger.GetState().Metadata.ChangeCount), RecordsFormerReplicas: true,
	}
	if change.ExpectedChangeCount != nil {
		// The ledger recognizes a retry by its encoding, so that must not have the count.
		upload.ExpectedChangeCount, change.ExpectedChangeCount = change.ExpectedChangeCount, nil
	}
	if len(change.SiteWithdrawals) > 0 {
		if err := s.ledger.GetState().RequireVersion(clusterversion.V5, "a withdrawal"); err != nil {
			return 0, err
		}
	}
	if len(change.FeederChanges) > 0 {
		if err := s.ledger.GetState().RequireVersion(clusterversion.V5, "a feeder's rating or rename"); err != nil {
			return 0, err
		}
	}
	if slices.ContainsFunc(change.FeederChanges, func(c *rpc.FeederChange) bool { return c.RenameInterval != 0 }) {
		if err := s.ledger.GetState().RequireVersion(clusterversion.V6, "a feeder's rename"); err != nil {
			return 0, err
		}
	}
	if change.RepairSuspension != nil {
		if err := s.ledger.GetState().RequireVersion(clusterversion.V5, "a suspension of repairs"); err != nil {
			return 0, err
		}
	}
	if err := s.checkNotAhead(change); err != nil {
		return 0, err
	}
	if err := s.verifyRosters(change.Rosters); err != nil {
		return 0, err
	} else if err := s.checkKeysNotRevoked(change.Rosters); err != nil {
		return 0, err
	}
	encoded, err := proto.Marshal(change)
	if err != nil {
		return 0, err
	}
	for ; len(encoded) > partSize; upload.Index++ {
		upload.Part, encoded = encoded[:partSize], encoded[partSize:]
		if _, err := propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Stage{Stage: upload}}); err != nil {
			return 0, err
		}
	}
	upload.Part = encoded
	result, err := propose(ctx, &ledgerpb.Command{
		Kind: &ledgerpb.Command_Change{Change: upload}, MetersUnixMs: s.getMetersUnixMs(),
	})
	if err != nil {
		return 0, err
	}
	return result.Count, nil
}

func (s *Service) verifyRosters(rosters [][]byte) error {
	return s.runEach(len(rosters), func(index int) error {
		r, err := roster.Parse(rosters[index])
		if err == nil {
			err = r.Verify(s.config.Deployment)
		}
		if err == nil {
			err = s.checkCenterKeys(r)
		}
		if err != nil {
			return ledger.Rejectf("rosters[%d]: %v", index, err)
		}
		return nil
	})
}

// checkCenterKeys fails unless this node has the keys that r lists. Verify compares only the current serial.
func (s *Service) checkCenterKeys(r *roster.Roster) error {
	listed := r.GetCenterKeys(s.config.Deployment)
	local, err := s.config.Deployment.FindCenterKeys(listed.Serial)
	if listed.Paillier == "" {
		local.Paillier = ""
	}
	if err == nil && listed != local {
		err = fmt.Errorf("neighborhood %q lists other center keys of serial %d than the center has; plan it again "+
			"with the current deployment.yaml", r.NeighborhoodID, listed.Serial)
	}
	return err
}
