package export

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// VerifyTotal returns the outcome that total describes, if the center of d signed
// it and every derived field agrees with the signed ones. It checks the included
// list if there is one. The result's Neighborhood number is not set.
func VerifyTotal(d *deployment.Deployment, total *client.Total) (outcome.Outcome, error) {
	result, err := convertTotal(d.Timing, total)
	if err == nil {
		err = result.Verify(d, total.Neighborhood)
	}
	if err == nil && (len(total.Included) > 0 || total.IncludedSalt != "") {
		err = verifyIncluded(&result, total)
	}
	// Zero is also the value of an absent field.
	coverage := ComputeCoveragePercent(int64(total.IncludedCount), int64(total.EnrolledCount))
	if err == nil && total.CoveragePercent != 0 && total.CoveragePercent != coverage {
		err = fmt.Errorf("coverage_percent is %g, expected %g", total.CoveragePercent, coverage)
	}
	return result, err
}

func convertTotal(timing deployment.Timing, total *client.Total) (result outcome.Outcome, err error) {
	if result.Status, err = outcome.ParseStatus(total.Status); err != nil {
		return result, err
	}
	if result.Reason, err = outcome.ParseReason(total.Reason); err != nil {
		return result, err
	}
	start, end := timing.StartTime(total.Interval), timing.CloseTime(total.Interval)
	switch {
	case !total.Start.Equal(start) || !total.End.Equal(end):
		return result, fmt.Errorf("interval_start and interval_end are %s and %s, expected %s and %s for interval %d",
			total.Start.Format(time.RFC3339Nano), total.End.Format(time.RFC3339Nano),
			start.Format(time.RFC3339Nano), end.Format(time.RFC3339Nano), total.Interval)
	case (total.TotalWh != nil) != (result.Status == outcome.Published):
		return result, fmt.Errorf("status is %s, but total_wh is present only and always with status published",
			total.Status)
	case total.ReportedCount == nil || !fitsUint32(*total.ReportedCount) || !fitsUint32(total.EnrolledCount):
		return result, errors.New("reported_count or enrolled_count is missing or out of range")
	}
	result.Interval = total.Interval
	result.ReportedCount, result.EnrolledCount = uint32(*total.ReportedCount), uint32(total.EnrolledCount)
	if int64(total.IncludedCount) != int64(result.IncludedCount()) {
		return result, fmt.Errorf("included_count is %d, expected %d", total.IncludedCount, result.IncludedCount())
	}
	if !total.SettledAt.IsZero() {
		result.SettledUnixMs = total.SettledAt.UnixMilli()
	}
	if total.TotalWh != nil {
		result.TotalWh = *total.TotalWh
	}
	if total.TotalWh != nil || total.IncludedHash != "" {
		err = decodeHex("included_hash", total.IncludedHash, result.IncludedHash[:])
	}
	return result, errors.Join(err, decodeHex("signature", total.Signature, result.Signature[:]))
}

// ComputeCoveragePercent returns includedCount as a percentage of expectedCount. It
// rounds down to two decimals, so that 100 means that no reading is missing.
func ComputeCoveragePercent(includedCount, expectedCount int64) float64 {
	return float64(10_000*includedCount/max(expectedCount, 1)) / 100
}

func verifyIncluded(signed *outcome.Outcome, total *client.Total) error {
	var salt outcome.Salt
	if err := decodeHex("included_salt", total.IncludedSalt, salt[:]); err != nil {
		return err
	}
	if outcome.HashIncluded(salt, slices.Values(total.Included)) != signed.IncludedHash {
		return errors.New("included and included_salt do not match included_hash")
	}
	return nil
}

func fitsUint32(value int) bool { return value >= 0 && int64(value) <= math.MaxUint32 }

func decodeHex(field, text string, dst []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", field, len(text), 2*len(dst))
	}
	if _, err := hex.Decode(dst, []byte(text)); err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	return nil
}
