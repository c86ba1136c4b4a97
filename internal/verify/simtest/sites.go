package simtest

import "time"

func injectSiteLoss(s *simulation) {
	if s.now < s.getHealTime() {
		s.counts["fault/"+string(CenterSiteLoss)]++
		loseSite(s, s.random.IntN(s.CenterSites.Count), drawChance(s.random, 50), s.now+s.drawFaultDuration())
	}
}

// loseSite crashes the center nodes of site until end, or else disconnects them from all but each other.
func loseSite(s *simulation, site int, isCrash bool, end time.Duration) {
	var inside endpointSet
	for index := site; index < len(s.centers); index += s.CenterSites.Count {
		if inside |= 1 << s.centers[index].endpoint; isCrash {
			s.applyFault(CenterCrash, &s.centers[index].process, end-s.now)
		}
	}
	// A site without power closes no connection either.
	outside := (fogEndpoints | centerEndpoints) &^ inside
	s.addPartition(partition{senders: inside, receivers: outside, end: end})
	s.addPartition(partition{senders: outside, receivers: inside, end: end})
}
