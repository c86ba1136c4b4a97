package service

import (
	"slices"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// checkKeysNotRevoked fails if rosters would leave a neighborhood with revoked center keys, under which no meter could
// start. The operator's own deployment file may predate the revocation.
func (s *Service) checkKeysNotRevoked(rosters [][]byte) error {
	isChecked := map[uint32]bool{}
	for index, encoded := range slices.Backward(rosters) {
		header, _, err := roster.CutSignedHeader(encoded)
		if err != nil {
			return ledger.Rejectf("rosters[%d]: %v", index, err)
		}
		if !isChecked[header.Neighborhood] && s.config.Deployment.AreCenterKeysRevoked(header.Center.Serial) {
			return ledger.Rejectf("rosters[%d] has the revoked center keys of serial %d; get the current "+
				"deployment.yaml, and run fogsum roster supersede", index, header.Center.Serial)
		}
		isChecked[header.Neighborhood] = true
	}
	return nil
}
