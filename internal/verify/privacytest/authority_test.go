package privacytest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// signingInterval is the time of the authority's clock.
const signingInterval = firstInterval - 20

// proposer is an operator that gets its rosters from the authority's real tool.
type proposer struct {
	*fixture
	authority     *authority.Authority
	authorityPath string
	// exceptedRules lists the rules to which the authority grants every exception. For
	// RuleRegistry, it registers the keys that the operator has invented.
	exceptedRules []authority.Rule
	// appliedVersions is what the operator claims, by neighborhood.
	appliedVersions map[uint32]uint32
	// expiryInterval is that of the next proposal.
	expiryInterval uint32
	// refusal is the first one. After it, nothing more is proposed.
	refusal authority.Refusal
}

func newProposer(t *testing.T, exceptedRules []authority.Rule) *proposer {
	p := &proposer{
		fixture: newFixture(t, scheme.ElGamal), exceptedRules: exceptedRules, appliedVersions: map[uint32]uint32{},
		expiryInterval: firstInterval + 100,
	}
	p.authorityPath = t.TempDir()
	p.requireNoError(authority.CreateTrial(p.authorityPath, p.deployment.Timing.StartTime(signingInterval)))
	p.deployment.Root = schemetest.Must(trust.LoadRoot(filepath.Join(p.authorityPath, authority.RootName)))
	p.openAuthority()
	t.Cleanup(func() { p.requireNoError(p.authority.Close()) })
	return p
}

func (p *proposer) openAuthority() {
	p.authority = schemetest.Must(authority.Open(p.authorityPath, p.deployment.Timing.StartTime(signingInterval)))
}

// registerMeters adds registered meters. The operator has the keys of colludingCount of them.
func (p *proposer) registerMeters(honestCount, colludingCount int) []roster.Member {
	members, content := p.addDevices(honestCount, colludingCount), []byte("public_key\n")
	for _, d := range p.devices[len(p.devices)-len(members):] {
		if d.colluderKey != nil {
			d.record = identity.NewRecord(d.colluderIdentity, p.deployment.Root.ComputeID(), d.member.EpochKey)
		}
		content = fmt.Appendln(content, d.record)
	}
	path := filepath.Join(p.t.TempDir(), "records.csv")
	p.requireNoError(os.WriteFile(path, content, 0o600))
	schemetest.Must(p.authority.Register(path, "manufacturer"))
	return members
}

// registerIdleMeters adds genuine, registered meters without a load.
func (p *proposer) registerIdleMeters(count int) []roster.Member {
	members := p.registerMeters(count, 0)
	for _, d := range p.devices[len(p.devices)-count:] {
		d.wh = 0
	}
	return members
}

func (p *proposer) makeRoster(neighborhood uint32, members ...[]roster.Member) *enrollmentpb.ProposedRoster {
	proposed := &enrollmentpb.ProposedRoster{
		Neighborhood: neighborhood, NeighborhoodId: fmt.Sprint("n", neighborhood),
		BaseVersion: p.appliedVersions[neighborhood],
		Scheme:      uint32(p.schemeID), MinIncluded: 5, MaxMissingPermille: 100,
	}
	for _, member := range slices.Concat(members...) {
		index := slices.IndexFunc(p.devices, func(d *device) bool { return d.member.ID == member.ID })
		proposed.MeterIds = append(proposed.MeterIds, member.ID)
		proposed.MeterKeys = append(proposed.MeterKeys, member.Key[:]...)
		proposed.EpochKeys = append(proposed.EpochKeys, p.devices[index].uploadedKey)
	}
	return proposed
}

// submitProposal returns the epoch of the first of rosters, or nil after a refusal.
// Any other error fails the test, so that an attack cannot fail by a broken setup.
func (p *proposer) submitProposal(from uint32, rosters ...*enrollmentpb.ProposedRoster) *epoch {
	if p.refusal != nil {
		return nil
	}
	path, decisions := filepath.Join(p.t.TempDir(), "proposal"), authority.Decisions{Reason: "test"}
	schemetest.Must(enrollmentpb.WriteFile(path, &enrollmentpb.RosterProposal{
		Deployment: yamlfile.Encode(p.deployment), EffectiveInterval: from, ExpiryInterval: p.expiryInterval,
		Rosters: rosters, PlannedInterval: signingInterval,
	}))
	for _, proposed := range rosters {
		for _, rule := range p.exceptedRules {
			decisions.Exceptions = append(decisions.Exceptions, authority.Exception{
				Rule: rule, NeighborhoodID: proposed.NeighborhoodId,
			})
		}
	}
	signed, err := schemetest.Must(p.authority.Review(path, decisions)).Sign()
	if errors.As(err, &p.refusal) {
		return nil
	}
	p.requireNoError(err)
	var r *roster.Roster
	for _, entry := range slices.Backward(signed.Rosters) {
		r = schemetest.Must(roster.Parse(entry.Roster))
		p.appliedVersions[r.Neighborhood] = uint32(r.Version)
	}
	e := p.newEpoch(r)
	for slot := range r.Members {
		if d := e.getDevice(slot); d.colluderKey != nil {
			d.uploadedKey = identity.SignEpochKey(d.colluderIdentity, p.deployment, r.Neighborhood, r.Epoch+1,
				d.member.EpochKey, keys.SignatureRandomness{}).Append(nil)
		}
	}
	return e
}

// deliverToMembers gives the roster's honest members its route, and the roster.
func (e *epoch) deliverToMembers() *epoch {
	for slot := range e.roster.Members {
		if d := e.getDevice(slot); d.colluderKey == nil {
			e.bootMeter(d, e.roster.Neighborhood)
			e.serveRoster(d, nil)
		}
	}
	return e
}
