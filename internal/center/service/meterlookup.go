package service

import (
	"bytes"
	"context"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// reportSearchStep is the number of intervals that one read of a backward search covers.
const reportSearchStep = 96

// FindMeter returns the history of a meter.
func (s *Service) FindMeter(
	ctx context.Context, reader keyvalue.Reader, meterID string,
) (*rpc.FindMeterResponse, error) {
	memberships, err := ledger.ReadMemberships(ctx, reader, meterID)
	if err != nil {
		return nil, err
	}
	if len(memberships) == 0 {
		return nil, ledger.Rejectf("meter %.128q has never been enrolled; check its ID, or add it with "+
			"fogsum roster change", meterID)
	}
	response := &rpc.FindMeterResponse{Enrollments: mergeMemberships(memberships)}
	for _, membership := range slices.Backward(memberships) {
		membership.Until = min(membership.Until, s.ledger.GetState().Metadata.LatestInterval+1)
		if err := searchLastReport(reader, membership, response); err != nil || response.LastReportedInterval != 0 {
			return response, err
		}
	}
	return response, nil
}

// mergeMemberships joins the consecutive epochs of one neighborhood.
func mergeMemberships(memberships []ledger.Membership) (enrollments []*rpc.EnrollmentPeriod) {
	var latest *rpc.EnrollmentPeriod
	for _, m := range memberships {
		key := m.Roster.Members[m.Slot].Key[:]
		if latest.GetNeighborhoodId() != m.Roster.NeighborhoodID || latest.Until != m.From ||
			!bytes.Equal(latest.Key, key) {
			latest = &rpc.EnrollmentPeriod{NeighborhoodId: m.Roster.NeighborhoodID, From: m.From, Key: key}
			enrollments = append(enrollments, latest)
		}
		if latest.Until = m.Until; m.Until == math.MaxUint32 {
			latest.Until = 0
		}
	}
	return enrollments
}

// searchLastReport counts the outcomes of m in MissedCount, from the last backwards,
// until one has the meter's report.
func searchLastReport(reader keyvalue.Reader, m ledger.Membership, response *rpc.FindMeterResponse) error {
	for to := m.Until; to > m.From; {
		from := to - min(to-m.From, reportSearchStep)
		var records []*ledger.Record
		if err := ledger.ScanRecords(reader, []uint32{m.Roster.Neighborhood}, from, to, func(record *ledger.Record) {
			records = append(records, record)
		}); err != nil {
			return err
		}
		for _, record := range slices.Backward(records) {
			if record.Slots.Contains(m.Slot) || slices.Contains(record.IncludedIDs, m.Roster.Members[m.Slot].ID) {
				response.LastReportedInterval = record.Interval
				return nil
			}
			response.MissedCount++
		}
		to = from
	}
	return nil
}
