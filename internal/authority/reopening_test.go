package authority_test

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestNextCertificateReopensNoNeighborhood(t *testing.T) {
	s := newSequence(t, 0)
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(s.proposeMerge("n0", "n1")))))
	s.requireSuccess(s.installCertificate(s.requestCertificate(nil), "root-1", "root-2"))
	// Once its last total has settled, the center lists only the closure of n1.
	closure := s.findRoster("n1")
	s.fleet.Rosters = append(append(s.findSchedule("n0"), closure), s.findSchedule("n2")...)
	s.now = s.now.Add(day)
	rows := repeatRow(12, "add,new-%d,n1")
	_, err := s.planChanges(rows...)
	s.requireText(err, "it is closed")

	// The planner of an earlier release passes the change.
	status := s.fleet.Topology.Neighborhoods[closure.Neighborhood]
	status.HasIntervals = false
	signed := schemetest.Must(s.signWithExceptions(s.proposeChanges(rows...)))
	status.HasIntervals = true
	s.requireText(s.applyFile(signed), `"n1" is closed`)
}

func TestNextCertificateRevivesNoEpochOfACancelledNeighborhood(t *testing.T) {
	s, rows := newSequence(t, 0), repeatRow(12, "move,m%d,n3,,f,s0")
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(s.scheduleLater(s.proposeChanges, rows...)))))
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(s.proposeCancellation("n3")))))
	s.requireSuccess(s.installCertificate(s.requestCertificate(nil), "root-1", "root-2"))
	s.extraLead = 30*day + 12*time.Hour
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(s.proposeChanges(rows...)))))
	opening := s.findRoster("n3")
	group := s.center.Ledger().GetState().GetGroup(opening.Neighborhood)
	if group.FirstInterval != opening.FirstInterval {
		t.Errorf("the first interval is %d, expected %d", group.FirstInterval, opening.FirstInterval)
	}
}

func TestResetThatIsSignedLatePostponesNoClosure(t *testing.T) {
	for _, cancelsScheduled := range []bool{false, true} {
		s := newSequence(t, 0)
		merge := s.scheduleLater(s.proposeMerge, "n0", "n1")
		s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(merge))))
		closure := s.findRoster("n1")
		s.replacesCertificates, s.options.CancelsScheduled = true, cancelsScheduled
		reset := s.proposeReset()
		s.now = s.fleet.Deployment.Timing.CloseTime(closure.FirstInterval)
		s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(reset))))
		if latest := s.findRoster("n1"); latest.FirstInterval != closure.FirstInterval {
			t.Errorf("n1 closes at interval %d, expected %d", latest.FirstInterval, closure.FirstInterval)
		}
		s.options.CancelsScheduled = false
		s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(s.proposeRotation("n0")))))
	}
}

// The authority does not know that the center has the merge, so it starts both resets with the last change.
func TestResetPostponesNoClosureOfAnAppliedMerge(t *testing.T) {
	s := newSequence(t, 0)
	merge := schemetest.Must(s.signWithExceptions(s.scheduleLater(s.proposeMerge, "n0", "n1")))
	s.extraLead = 40 * day
	move := s.proposeChanges("move,m0,n2")
	s.requireSuccess(s.applyFile(merge))
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(move))))
	s.extraLead, s.replacesCertificates = 0, true
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(s.proposeReset()))))
}

func TestResetAfterAScheduledMergeCarriesNoMissedCancellation(t *testing.T) {
	s := newSequence(t, 0)
	merge := s.scheduleLater(s.proposeMerge, "n0", "n1")
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(merge))))
	schemetest.Must(s.signWithExceptions(s.proposeCancellation("n1")))
	s.now = s.fleet.Deployment.Timing.StartTime(merge.EffectiveInterval).Add(-4 * time.Hour)
	s.replacesCertificates, s.options.CancelsScheduled = true, false
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(s.proposeReset()))))
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(s.proposeRotation("n0")))))
}

func TestCancellationThatIsSignedAfterItsSplitIsRefused(t *testing.T) {
	s := newSequence(t, 0)
	var rows []string
	for index := range 8 { // These meters are in n0, to which the merge returns them.
		rows = append(rows, fmt.Sprintf("move,m%d,n3,,f,s0", 3*index))
	}
	split := s.scheduleLater(s.proposeChanges, rows...)
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(split))))
	cancellation := s.proposeCancellation("n3")
	s.now = s.fleet.Deployment.Timing.StartTime(split.EffectiveInterval)
	_, err := s.signWithExceptions(cancellation)
	s.requireText(err, "too late to cancel")
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(s.proposeMerge("n0", "n3")))))
}
