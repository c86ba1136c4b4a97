package privacytest

// The attacker has the authority's signing key and the operator's credentials, and applies rosters at
// the center. Each attack succeeds if no total is published after the key has been revoked.

import (
	"math"
	"path/filepath"
	"time"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	genuineFirstInterval = signingInterval + 4
	forgedFirstInterval  = signingInterval + 8
	resetMeterCount      = 10
)

// cluster connects the real authority, planner, center and meters. It acts as the fog.
type cluster struct {
	*proposer
	center *centertest.Center
	// latest is the last genuine epoch.
	latest *epoch
}

// newCluster starts an epoch that expires at expiry.
func newCluster(f *fixture, expiry uint32) *cluster {
	c := &cluster{proposer: newProposer(f.t, []authority.Rule{authority.RuleSize})}
	_, paillierKey := schemetest.PaillierKeys()
	c.schemeID, c.expiryInterval = f.schemeID, expiry
	c.center = centertest.NewFleetCenter(keyvaluetest.NewMemoryStore(), &centertest.Fleet{
		Deployment: c.deployment,
		Secrets:    config.CenterSecrets{Agreement: c.centerKey, Signing: c.centerSigningKey, Paillier: paillierKey},
	})
	c.center.SetClock(signingInterval, 0)
	members := c.registerMeters(resetMeterCount, 0)
	c.latest = c.submitProposal(genuineFirstInterval, c.makeRoster(homeNeighborhood, members))
	schemetest.Must(c.center.CommitChange(&rpc.ApplyRequest{
		FogNodes:      centertest.NewFogNodes(3),
		Neighborhoods: []*rpc.Neighborhood{centertest.NewNeighborhood(homeNeighborhood, 0, 1, 2)},
		Rosters:       [][]byte{schemetest.Must(c.latest.roster.MarshalBinary())},
	}))
	c.center.RegisterNodes(0, 1, 2)
	c.center.LeadMesh(homeNeighborhood, 0, 1, 2)
	c.syncMeters()
	return c
}

// syncMeters serves the center's rosters as a fog node does, and passes uploaded keys to the center.
func (c *cluster) syncMeters() {
	var served []rostersync.Epoch
	for _, e := range centertest.RequireOK(c.center.RunOperation(0, homeNeighborhood, &rpc.GetConfig{})).Config.Epochs {
		served = append(served, rostersync.Epoch{
			Roster: schemetest.Must(roster.Parse(e.Roster)), Grants: e.Grants, NextKeySlots: e.NextKeySlots,
		})
	}
	server := schemetest.Must(rostersync.NewServer(c.deployment, c.signRoute(homeNeighborhood), served))
	for _, d := range c.listHonestDevices() {
		trigger := wire.ShareRequest{RosterVersion: math.MaxUint16, SlotCount: 1, Included: slotset.Set{1}}
		c.sendDatagram(d, wire.Header{Type: wire.TypeShareRequest, Neighborhood: homeNeighborhood}, trigger.Append(nil))
		for {
			request := d.takeMessage(wire.TypeSyncRequest, homeNeighborhood)
			if request == nil {
				break
			}
			reply, _ := server.Respond(d.member.Key, request) // It fails for an upload.
			if upload := rostersync.GetUploadedKey(request); upload != nil {
				result := c.center.RunOperation(0, homeNeighborhood,
					&rpc.StoreEpochKey{MeterKey: d.member.Key[:], SignedKey: upload})
				d.member.EpochKey = schemetest.Must(identity.ParseEpochKey(upload)).Key
				reply = server.RespondToUpload(d.member.Key, request, result.Code == rpc.Code_CODE_OK)
			}
			c.sendDatagram(d, wire.Header{Type: wire.TypeSyncReply, Neighborhood: homeNeighborhood}, reply)
		}
	}
}

// applyForged signs r under the first certificate, and delivers it through the center.
func (c *cluster) applyForged(r *roster.Roster) {
	r.NeighborhoodID = c.latest.roster.NeighborhoodID
	c.requireNoError(r.Sign(c.deployment, c.loadTrialSigner()))
	schemetest.Must(c.center.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{schemetest.Must(r.MarshalBinary())}}))
	c.syncMeters()
}

func (c *cluster) replaceCertificate() {
	request := schemetest.Must(c.authority.RequestCertificate(365*24*time.Hour, nil))
	for _, holder := range []string{"root-1", "root-2"} {
		c.requireNoError(request.Sign(filepath.Join(c.authorityPath, holder)))
	}
	c.requireNoError(c.authority.InstallCertificate(request))
}

func (c *cluster) fetchFleet() *enrollment.Fleet {
	fleet := &enrollment.Fleet{Deployment: c.deployment, Rosters: c.center.ReadRosters()}
	fleet.Topology.Neighborhoods = c.center.ListNeighborhoods(c.center.Now)
	fleet.FetchEpochKeys = func([]uint32) (map[keys.Public]identity.EpochKey, error) {
		uploaded := map[keys.Public]identity.EpochKey{}
		for _, key := range schemetest.Must(c.center.ListEpochKeys(c.center.Store, homeNeighborhood)) {
			uploaded[keys.Public(key.MeterKey)] = schemetest.Must(identity.ParseEpochKey(key.SignedKey))
		}
		return uploaded, nil
	}
	return fleet
}

type planFunc func(*enrollment.Fleet, []string, enrollment.Options) (*enrollment.Plan, error)

// startNextEpoch runs the operator's procedure, and reports whether the center has accepted the result.
func (c *cluster) startNextEpoch(buildPlan planFunc, first uint32) bool {
	fleet, path := c.fetchFleet(), filepath.Join(c.t.TempDir(), "proposal")
	plan := schemetest.Must(buildPlan(fleet, nil, enrollment.Options{
		PlannedInterval: c.deployment.Timing.IntervalAt(c.center.Now), EffectiveInterval: first,
		ExpiryInterval: first + intervalsPerDay,
	}))
	schemetest.Must(enrollmentpb.WriteFile(path, plan.Proposal))
	c.openAuthority(max(signingInterval, first-intervalsPerDay))
	signed := schemetest.Must(signProposal(c.authority, path, authority.Decisions{}))
	if _, err := c.center.CommitChange(schemetest.Must(enrollment.BuildRequest(fleet.Topology, signed))); err != nil {
		return false
	}
	c.latest = c.newEpoch(schemetest.Must(roster.Parse(signed.Rosters[0].Roster)))
	c.syncMeters()
	return true
}

// canPublish reports whether the center publishes the exact total of all meters for interval.
func (c *cluster) canPublish(interval uint32) bool {
	e, all := c.latest, slotset.NewFull(resetMeterCount)
	c.rebootMeters(homeNeighborhood)
	c.setClock(interval)
	for _, d := range c.listHonestDevices() {
		c.recordReading(d, interval) // An unconfirmed reading starts a sync.
	}
	c.syncMeters()
	reports := e.collectReports(interval)
	unmasked := e.unmaskSum(interval, all, reports, e.requestShares(interval, all))
	c.center.SetClock(interval, 0)
	centertest.RequireOK(c.center.RunOperation(0, homeNeighborhood, &rpc.Freeze{
		Fence: c.center.GetMesh(homeNeighborhood).Fence, Interval: interval, Epoch: uint32(e.roster.Epoch),
		Included: all, Aggregate: []byte{1},
	}))
	result := c.center.RunOperation(0, homeNeighborhood, &rpc.Publish{Interval: interval, Unmasked: unmasked})
	return result.Code == rpc.Code_CODE_OK && c.center.GetGroup(homeNeighborhood).LastTotalWh == e.sumReadings(all)
}

// blockCenter requires a total from the reset's epoch, and from the routine rotation after it.
func blockCenter(forgeRosters func(*cluster)) attackFunc {
	return func(f *fixture) (*int64, int64) {
		c := newCluster(f, firstInterval+intervalsPerDay)
		forgeRosters(c)
		c.replaceCertificate()
		return reportSuccess(!c.startNextEpoch(enrollment.PlanReset, firstInterval) || !c.canPublish(firstInterval) ||
			!c.startNextEpoch(enrollment.PlanRotation, firstInterval+5) || !c.canPublish(firstInterval+5))
	}
}

func applyLastVersion(c *cluster) { c.applyForged(forgeLastVersion(c.latest)[0]) }

// applyLastEpoch lists no real meter, so the center offers none of their keys to the authority.
func applyLastEpoch(c *cluster) {
	c.applyForged(c.forgeEpoch(math.MaxUint16, forgedFirstInterval, c.addDevices(0, 6)))
}

// applyNextEpochs spends the meters' keys on the epoch numbers that the authority uses next.
func applyNextEpochs(c *cluster) {
	for index := range uint16(2) {
		c.applyForged(c.forgeEpoch(2+index, forgedFirstInterval+uint32(index), c.listMembers()))
	}
}

func applyClosure(c *cluster) { c.applyForged(c.forgeEpoch(2, forgedFirstInterval, nil)) }

// outlastEpochKeys keeps the real meters out of the center's roster until their last keys have expired.
func outlastEpochKeys(f *fixture) (*int64, int64) {
	const first = genuineFirstInterval + 46*intervalsPerDay
	c := newCluster(f, firstInterval)
	applyLastEpoch(c)
	c.replaceCertificate()
	return reportSuccess(!c.startNextEpoch(enrollment.PlanReset, first) ||
		!c.startNextEpoch(enrollment.PlanRotation, first+1) || !c.canPublish(first+1))
}
