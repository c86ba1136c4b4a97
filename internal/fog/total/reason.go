package total

// Reason says what a total waits for, or why it was sealed.
type Reason uint8

// The reasons to wait, and from ReasonComplete on the reasons to seal.
const (
	// ReasonMerge waits for the records of the other replicas. A merge can restart in any state before Frozen.
	ReasonMerge Reason = iota
	// ReasonBurst waits for the reports that meters send unasked.
	ReasonBurst
	// ReasonFloor waits for enough reports to meet the privacy floor.
	ReasonFloor
	// ReasonHolders keeps a late total unsealed, and so withheld, while too few holders could answer.
	ReasonHolders
	// ReasonPausedMeters waits for meters that are known to send nothing until a later time.
	ReasonPausedMeters
	// ReasonDelayedReports waits for the cutoff, and until delayed reports have stopped.
	ReasonDelayedReports
	// ReasonMeterTime waits for a sample of the meters' clocks.
	ReasonMeterTime
	// ReasonLeaderDelay waits for meters whose reports the leader may have missed while it was behind.
	ReasonLeaderDelay
	// ReasonLink waits beyond the last seal time for a link that is down or overloaded.
	ReasonLink
	// ReasonRetries waits for the retries of meters that cannot be asked.
	ReasonRetries
	// ReasonTimeouts waits until every missing meter has answered or is silent.
	ReasonTimeouts
	// ReasonConfig waits for the center's latest config and diagnoses.
	ReasonConfig
	// ReasonTests waits for the tests of suspects.
	ReasonTests
	// ReasonOtherTotal waits for the decryption of another total, which may reveal a faulty meter.
	ReasonOtherTotal
	// ReasonEarlierSet waits for the holders to name the set that was frozen before a restore, and for its reports.
	ReasonEarlierSet
	// ReasonCenter waits for the center's answer to a freeze, a read of the frozen set or a result.
	ReasonCenter
	// ReasonShares waits for the holders' responses.
	ReasonShares
	// ReasonDiagnosis waits for the diagnosis of a failed decryption.
	ReasonDiagnosis

	// ReasonComplete seals because every enrolled meter has reported.
	ReasonComplete
	// ReasonSilent seals because every missing meter is silent while the link answers.
	ReasonSilent
	// ReasonLastSealTime seals because the last seal time has come, although a missing meter may be alive.
	ReasonLastSealTime
	// ReasonCount is the number of reasons.
	ReasonCount
)

func (r Reason) String() string {
	return [ReasonCount]string{
		"merge", "burst", "floor", "holders", "paused_meters", "delayed_reports", "meter_time", "leader_delay", "link",
		"retries", "timeouts", "config", "tests", "other_total", "earlier_set", "center", "shares", "diagnosis",
		"complete", "silent", "last_seal_time",
	}[r]
}

// IsSeal reports whether r is a reason to seal.
func (r Reason) IsSeal() bool { return r >= ReasonComplete }
