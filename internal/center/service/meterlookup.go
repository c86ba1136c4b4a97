package service

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// recentTotalsPeriod is the time that FindMeterResponse.RecentTotals covers.
const recentTotalsPeriod = 24 * time.Hour

// The values of rpc.MeterTotal.Participation.
const (
	participationIncluded = "included"
	participationReported = "reported"
	participationMissing  = "missing"
	participationUnknown  = "unknown"
)

// FindMeter returns the state and the history of a meter. The error is a
// *ledger.Rejection if the meter has never been enrolled.
func (s *Service) FindMeter(
	ctx context.Context, reader keyvalue.Reader, meterID string, now time.Time,
) (*rpc.FindMeterResponse, error) {
	state := s.ledger.GetState()
	memberships, err := s.rosters.ReadMemberships(ctx, reader, state, meterID)
	if err != nil {
		return nil, err
	}
	if len(memberships) == 0 {
		return nil, ledger.Rejectf("meter %.128q has never been enrolled; check its ID, or add it with "+
			"fogsum roster change", meterID)
	}
	openInterval := max(s.config.Deployment.Timing.IntervalAt(now), state.Metadata.LatestInterval+1)
	response, current := &rpc.FindMeterResponse{Enrollments: mergeMemberships(memberships)}, memberships[0]
	for _, m := range memberships {
		if m.From <= openInterval {
			current = m
		}
	}
	response.NeighborhoodId = current.Roster.NeighborhoodID
	if err := s.searchTotals(ctx, reader, memberships, openInterval, now, response); err != nil {
		return nil, err
	}
	diagnosis, err := s.findCurrentDiagnosis(reader, state.GetGroup(current.Roster.Neighborhood), now)
	if err != nil {
		return nil, err
	}
	quarantine := diagnosis.describeQuarantine(response.NeighborhoodId)
	switch {
	case openInterval < current.From:
		response.State = "scheduled"
	case current.Until <= openInterval:
		response.State = "retired"
	case slices.Contains(quarantine.GetMeterIds(), meterID):
		response.State, response.Remedy = "quarantined", quarantine.Remedy
	case response.MissedCount > 0:
		response.State, response.Remedy = "silent", findingRemedies["silent_meters"]
	case response.LastReportedInterval == 0:
		response.State = "enrolled"
	default:
		response.State = "reporting"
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

// searchTotals reads the meter's intervals below openInterval backwards, until response
// has its RecentTotals, LastReportedInterval and MissedCount.
func (s *Service) searchTotals(
	ctx context.Context, reader keyvalue.Reader, memberships []ledger.Membership, openInterval uint32, now time.Time,
	response *rpc.FindMeterResponse,
) error {
	retainedFrom := s.ledger.GetState().GetSegmentState().MeterListsDeletedBefore
	recentTotalCount := int(s.config.Deployment.Timing.CountIntervals(recentTotalsPeriod))
	for _, m := range slices.Backward(memberships) {
		for end := min(m.Until, openInterval); end > max(m.From, retainedFrom); end-- {
			if len(response.RecentTotals) == recentTotalCount && response.LastReportedInterval != 0 {
				return nil
			}
			total, err := s.readMeterTotal(reader, m, end-1, now)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if len(response.RecentTotals) < recentTotalCount {
				response.RecentTotals = slices.Insert(response.RecentTotals, 0, total)
			}
			switch {
			case response.LastReportedInterval != 0 || total.Participation == participationUnknown:
			case total.Participation == participationMissing:
				response.MissedCount++
			default:
				response.LastReportedInterval = total.Interval
			}
		}
	}
	return nil
}

func (s *Service) readMeterTotal(
	reader keyvalue.Reader, m ledger.Membership, interval uint32, now time.Time,
) (*rpc.MeterTotal, error) {
	record, err := s.ReadTotal(reader, m.Roster.Neighborhood, interval, now)
	if err != nil {
		return nil, err
	}
	if record == nil {
		record = &ledger.Record{}
		if record.Reason, _, err = s.DescribePending(reader, m.Roster.Neighborhood, interval, now); err != nil {
			return nil, err
		}
	}
	total := &rpc.MeterTotal{
		NeighborhoodId: m.Roster.NeighborhoodID, Interval: interval, Status: record.Status.String(),
		Reason: record.Reason.String(), Final: record.IsFinal(), Participation: participationUnknown,
	}
	switch hasReport := record.Slots.Contains(m.Slot) ||
		slices.Contains(record.IncludedIDs, m.Roster.Members[m.Slot].ID); {
	case record.Epoch != 0 && record.Epoch != uint32(m.Roster.Epoch): // The slots are those of a revoked epoch.
	case hasReport && record.Status == outcome.Published:
		total.Participation = participationIncluded
	case hasReport:
		total.Participation = participationReported
	case hasReportedSlots(record) || len(record.IncludedIDs) > 0:
		total.Participation = participationMissing
	}
	return total, nil
}
