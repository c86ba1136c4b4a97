package simtest

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// createSigner returns the first authority key, or a new one if serial is above its certificate's.
func (s *simulation) createSigner(serial uint32) trust.Signer {
	root, signer := trust.SelfCertify(s.operator.authorityKey)
	if serial > signer.Certificate.Serial {
		signer.Key = ed25519.NewKeyFromSeed(s.drawBytes(ed25519.SeedSize))
		signer.Certificate = trust.Certificate{
			Serial: serial, NotAfter: signer.Certificate.NotAfter, Key: trust.GetPublicKey(signer.Key),
		}
		requireNoError(signer.Certificate.Sign(root, s.operator.authorityKey))
	}
	return signer
}

// applyRoster signs r under the certificate with serial, and runs until the center has accepted it.
func (s *simulation) applyRoster(r *roster.Roster, serial uint32) {
	requireNoError(r.Sign(s.deployment, s.createSigner(serial)))
	s.history.signedRosters[string(r.Signature)] = r
	s.submitChange(&rpc.ApplyRequest{Rosters: [][]byte{requireValue(r.MarshalBinary())}}, requireNoError)
	s.runUntil(s.now + s.Timing.Cutoff)
}

// buildEpoch returns an epoch that starts delay intervals after the earliest that the center allows.
func (s *simulation) buildEpoch(epoch, version uint16, members []roster.Member, delay uint32) *roster.Roster {
	first := s.operator.neighborhoods[0].roster
	return requireValue(roster.New(roster.Spec{
		NeighborhoodID: first.NeighborhoodID, Epoch: epoch, Version: version, Scheme: s.Scheme, Members: members,
		FirstInterval: s.getOpenInterval() + roster.MinLead + delay, IssuedInterval: s.getOpenInterval(),
		ExpiryInterval: first.ExpiryInterval,
	}, s.entropy))
}

// Each forgery is applied at the center, and reaches the meters. A forged epoch 2 has the number,
// the version and the slots of the genuine one, and has left its share offsets in the fog.
func TestRosterUnderALaterCertificateReplacesForgedOnes(t *testing.T) {
	forgeries := map[string]func(*simulation, *roster.Roster) *roster.Roster{
		"last version": func(_ *simulation, first *roster.Roster) *roster.Roster {
			amended := requireValue(first.Amend(roster.Amendment{}))
			amended.Version = math.MaxUint16
			return amended
		},
		"next epoch": func(s *simulation, first *roster.Roster) *roster.Roster {
			return s.buildEpoch(2, 2, s.listNextMembers(first, nil), 0)
		},
		"scheduled epoch": func(s *simulation, first *roster.Roster) *roster.Roster {
			const delay = 6 // It starts together with the genuine one.
			return s.buildEpoch(2, 2, s.listNextMembers(first, nil), delay)
		},
		"last epoch": func(s *simulation, _ *roster.Roster) *roster.Roster {
			var members []roster.Member
			for index := range 5 {
				key := requireValue(keys.Generate(s.entropy)).Public()
				members = append(members, roster.Member{ID: fmt.Sprint("forged", index), Key: key, EpochKey: key})
			}
			return s.buildEpoch(math.MaxUint16, math.MaxUint16, members, 0)
		},
		"closure": func(s *simulation, _ *roster.Roster) *roster.Roster { return s.buildEpoch(2, 2, nil, 0) },
	}
	for name, forgeRoster := range forgeries {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			plan.Scheme = []scheme.ID{scheme.ElGamal, scheme.Paillier}[plan.Seed%2]
			plan.HasScriptedOutage, plan.IntervalCount = true, 20
			s := newTestSimulation(plan)
			if result := s.catchViolation(func() { s.replaceForgedRoster(t, forgeRoster) }); result.Violation != nil {
				t.Fatal(result.Violation)
			}
		})
	}
}

func (s *simulation) replaceForgedRoster(t *testing.T, forgeRoster func(*simulation, *roster.Roster) *roster.Roster) {
	runIntervals := func(count uint32) { s.runUntil(s.getCloseTime(s.getOpenInterval()+count-1) + s.Timing.Deadline) }
	s.provisionCluster()
	runIntervals(2)
	first := s.operator.neighborhoods[0].roster
	forged := forgeRoster(s, first)
	s.applyRoster(forged, 1)
	runIntervals(6)
	members := s.listNextMembers(forged, nil)
	if len(members) != len(first.Members) {
		members = first.Members // As in a reset, the meters keep their keys.
	}
	// Meters learn of the revocation only after they have reported the open interval, which they do once.
	genuine, revocationInterval := s.buildEpoch(2, 2, members, 0), s.getOpenInterval()
	s.applyRoster(genuine, 2)
	runIntervals(6)

	for _, id := range s.listTotalIDs(s.getOpenInterval()) {
		if !s.history.isSettled(id) || s.history.totals[id].record.Status != outcome.Published {
			if id.interval >= genuine.FirstInterval || len(forged.Members) == len(first.Members) &&
				id.interval != revocationInterval {
				t.Errorf("%s is not published; the genuine epoch starts at %d", id, genuine.FirstInterval)
			}
			for _, m := range s.meters {
				if r := m.readings[id.interval]; forged.IsClosing() && r != nil && !r.isFinished {
					t.Errorf("%s: %s still sends its reading, although the neighborhood was closed", id, m.name)
				}
			}
			continue
		}
		var expected []string
		for _, m := range s.history.totals[id].meters {
			expected = append(expected, m.name)
		}
		c := s.centers[0]
		if actual, err := c.service.ListIncluded(c.raft.Reader(), 0, id.interval); !slices.Equal(actual, expected) {
			t.Errorf("%s lists the meters %v (error: %v), expected %v", id, actual, err, expected)
		}
	}
}
