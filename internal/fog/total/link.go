package total

import (
	"time"

	"fogsum.example/fogsum/internal/fog/diagnosis"
)

// Conditions is what the leader has measured on the link of a whole mesh.
type Conditions interface {
	// GetTime returns the monotonic time.
	GetTime() time.Duration
	// GetCloseTime returns the monotonic time at which interval closes.
	GetCloseTime(interval uint32) time.Duration
	// IsBacklog reports whether interval is past its deadline, and a later one has closed.
	IsBacklog(interval uint32) bool
	// HasMeterTime reports whether the meters' clocks have been sampled.
	HasMeterTime() bool
	// GetTimeout returns the timeout of a request.
	GetTimeout() time.Duration
	// GetRecoveryTime returns the estimated time from a seal to the outcome, and GetSealReserve the part of it
	// that a seal must leave before the deadline.
	GetRecoveryTime() time.Duration
	GetSealReserve() time.Duration
	// GetUpTime returns the time since which some leader has heard the meters without an outage.
	GetUpTime() time.Duration
	// GetLastReportTime returns the time of the last new report of any total that was not overdue.
	GetLastReportTime() time.Duration
	// GetMaxIdleTime returns the longest gap between two delayed reports for which a seal waits.
	GetMaxIdleTime(isLate bool) time.Duration
}

// Link requests the reports of one total, and knows what has become of those requests.
type Link interface {
	Evidence
	// GetRepairEnd returns the time until which a relayed mesh may still be repairing the path of a missing report.
	GetRepairEnd() time.Duration

	// RequestHeads asks the meters that hold others' reports, and RequestMissing also every missing meter.
	RequestHeads()
	RequestMissing()
	// RequestFinalRound asks every missing meter once more. needsEcho calls for evidence that the link works.
	RequestFinalRound(needsEcho bool)

	// HandleReport follows a new report from the meter in slot, and reports whether the link has delayed it.
	// wasBelowFloor describes the total without that report.
	HandleReport(slot int, isFirstAttempt, wasBelowFloor bool) (isDelayed bool)
	// HandleDeadline is called once at the deadline, and PrepareShares once at the freeze.
	HandleDeadline()
	PrepareShares()
}

// Quarantine holds the diagnoses of the faulty meters of a mesh.
type Quarantine interface {
	// FindSession returns the diagnosis of the epoch of t, or nil if that has had no fault.
	FindSession(t *Total) *diagnosis.Session
	// EnsureSession is FindSession, but starts a diagnosis in place of returning nil.
	EnsureSession(t *Total) *diagnosis.Session
	// IsCurrent reports whether the diagnoses of the neighborhood of t have what the previous leader recorded.
	IsCurrent(t *Total) bool
	// IsRecorded reports whether the center has the present findings of the diagnosis of t, which exists.
	IsRecorded(t *Total) bool
	// SubmitEpochReports gives the diagnosis of t, which exists, the reports of every open total of its epoch.
	SubmitEpochReports(t *Total)
}
