package client

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// Deployment is the content of the public file deployment.yaml, which holds the
// center's signing keys.
type Deployment = deployment.Deployment

// ErrSignature reports a total that the center did not sign.
var ErrSignature = outcome.ErrSignature

// LoadDeployment reads and validates a deployment file.
func LoadDeployment(path string) (*Deployment, error) { return deploymentfile.Load(path) }

// VerifyTotal returns nil if the center of d signed total, its subtotals and its reactive energy, and its times,
// counts and included list, if present, agree with the signed fields. A pending or provisional
// row has no signature, and passes only if it has no value.
// It does not use the network. It takes a zero Final or CoveragePercent for an absent
// field, as in the exports of earlier releases: see VerifyCompleteTotal.
func VerifyTotal(d *Deployment, total *Total) error {
	if total.Status == StatusPending || total.IsProvisional() {
		if total.TotalWh != nil || total.IncludedCount != 0 || len(total.Included) > 0 || total.Signature != "" ||
			total.Final || total.hasSubtotalFields() || total.hasReactiveFields() {
			return fmt.Errorf("status is %s, but the row is final without a signature, or has a total, included "+
				"meters or a signature without being final", total.Status)
		}
		return nil
	}
	result, err := convertTotal(d.Timing, total)
	if err == nil {
		err = result.Verify(d, total.Neighborhood)
	}
	if err == nil && (len(total.Included) > 0 || total.IncludedSalt != "") {
		err = verifyIncluded(&result, total)
	}
	// Zero is also the value of an absent field.
	if err == nil && total.CoveragePercent != 0 {
		err = checkCoverage(total)
	}
	return err
}

// VerifyCompleteTotal is VerifyTotal for a row that has every field, as the API returns it.
// It also checks a zero Final or CoveragePercent, and the times of an unsigned row.
func VerifyCompleteTotal(d *Deployment, total *Total) error {
	if err := VerifyTotal(d, total); err != nil {
		return err
	} else if total.Signature != "" && !total.Final {
		return errors.New("final is false, expected true for a row with a signature")
	}
	return cmp.Or(checkTimes(d.Timing, total), checkCoverage(total))
}

func checkCoverage(total *Total) error {
	coverage := outcome.ComputeCoveragePercent(int64(total.IncludedCount), int64(total.EnrolledCount))
	if total.CoveragePercent != coverage {
		return fmt.Errorf("coverage_percent is %g, expected %g", total.CoveragePercent, coverage)
	}
	return nil
}

func checkTimes(timing deployment.Timing, total *Total) error {
	start, end := timing.StartTime(total.Interval), timing.CloseTime(total.Interval)
	if !total.Start.Equal(start) || !total.End.Equal(end) {
		return fmt.Errorf("interval_start and interval_end are %s and %s, expected %s and %s for interval %d",
			total.Start.Format(time.RFC3339Nano), total.End.Format(time.RFC3339Nano),
			start.Format(time.RFC3339Nano), end.Format(time.RFC3339Nano), total.Interval)
	}
	return nil
}

func (c *Client) verifyTotals(totals ...Total) error {
	if c.deployment == nil {
		return nil
	}
	for _, total := range totals {
		if err := VerifyCompleteTotal(c.deployment, &total); err != nil {
			return fmt.Errorf("neighborhood %.100q, interval %d: %w", total.Neighborhood, total.Interval, err)
		}
	}
	return nil
}

func convertTotal(timing deployment.Timing, total *Total) (result outcome.Outcome, err error) {
	if result.Status, err = outcome.ParseStatus(total.Status); err != nil {
		return result, err
	}
	if result.Reason, err = outcome.ParseReason(total.Reason); err != nil {
		return result, err
	}
	if err = checkTimes(timing, total); err != nil {
		return result, err
	}
	switch {
	case (total.TotalWh != nil) != (result.Status == outcome.Published):
		return result, fmt.Errorf("status is %s, but total_wh is present only and always with status published",
			total.Status)
	case total.ReportedCount == nil || !fitsUint32(*total.ReportedCount) || !fitsUint32(total.EnrolledCount):
		return result, errors.New("reported_count or enrolled_count is missing or out of range")
	}
	if result.Subtotals, err = convertSubtotals(total); err != nil {
		return result, err
	}
	if result.Reactive, err = convertReactive(total); err != nil {
		return result, err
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

func verifyIncluded(signed *outcome.Outcome, total *Total) error {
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
