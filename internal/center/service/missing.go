package service

import (
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// GetRemedy returns what an operator can do about reason, or "".
func GetRemedy(reason outcome.Reason) string { return remedies[reason] }

// ListMissing returns the IDs of the enrolled meters that did not report for an
// outcome or a provisional total, or nil if they are unknown.
func (s *Service) ListMissing(reader keyvalue.Reader, neighborhood, interval uint32, now time.Time) ([]string, error) {
	record, err := s.ReadTotal(reader, neighborhood, interval, now)
	if record != nil && record.LacksMeterLists {
		return nil, ledger.ErrDeleted
	} else if err != nil || record == nil || !hasReportedSlots(record) {
		return nil, err
	}
	r, err := s.ledger.GetState().GetGroup(neighborhood).ReadRoster(reader, record)
	if err != nil {
		return nil, err
	}
	return ledger.ListMeterIDs(r, findMissingSlots(r, record)), nil
}
