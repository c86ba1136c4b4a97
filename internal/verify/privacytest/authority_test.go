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
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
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
	// signedRosters has the last roster of each neighborhood, which the operator claims to have applied.
	signedRosters map[uint32]*roster.Roster
	// expiryInterval is that of the next proposal.
	expiryInterval uint32
	// refusal is the first one. After it, nothing more is proposed.
	refusal authority.Refusal
}

func newProposer(t *testing.T, exceptedRules []authority.Rule) *proposer {
	p := &proposer{
		fixture: newFixture(t, scheme.ElGamal), exceptedRules: exceptedRules,
		signedRosters:  map[uint32]*roster.Roster{},
		expiryInterval: firstInterval + 100,
	}
	p.authorityPath = t.TempDir()
	p.requireNoError(authority.CreateTrial(p.authorityPath, p.deployment.Timing.StartTime(signingInterval)))
	p.deployment.Root = schemetest.Must(deploymentfile.LoadRoot(filepath.Join(p.authorityPath, authority.RootName)))
	p.openAuthority(signingInterval)
	t.Cleanup(func() { p.requireNoError(p.authority.Close()) })
	return p
}

// openAuthority sets the authority's clock to the start of interval.
func (p *proposer) openAuthority(interval uint32) {
	if p.authority != nil {
		p.requireNoError(p.authority.Close())
	}
	p.authority = schemetest.Must(authority.Open(p.authorityPath, p.deployment.Timing.StartTime(interval)))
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

// makeRoster returns the operation that gives a neighborhood exactly members.
func (p *proposer) makeRoster(neighborhood uint32, members ...[]roster.Member) *enrollmentpb.ProposedRoster {
	base, operation := p.signedRosters[neighborhood], roster.Operation{Join: slices.Concat(members...)}
	proposed := &enrollmentpb.ProposedRoster{
		Neighborhood: neighborhood, NeighborhoodId: fmt.Sprint("n", neighborhood), BaseDigest: base.ComputeDigest(),
		Scheme: new(uint32(p.schemeID)),
	}
	for _, member := range base.ListRemainingMembers() {
		proposed.BaseVersion, operation.Leave = uint32(base.Version), append(operation.Leave, member.ID)
	}
	proposed.SetOperation(operation)
	for _, member := range operation.Join {
		index := slices.IndexFunc(p.devices, func(d *device) bool { return d.member.ID == member.ID })
		proposed.UploadedKeys = append(proposed.UploadedKeys,
			&enrollmentpb.UploadedKey{MeterKey: member.Key[:], SignedKey: p.devices[index].uploadedKey})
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
		Rosters: rosters, PlannedInterval: signingInterval, Kind: enrollmentpb.RosterProposal_KIND_SUPERSEDE,
	}))
	for _, proposed := range rosters {
		for _, rule := range p.exceptedRules {
			decisions.Exceptions = append(decisions.Exceptions, authority.Exception{
				Rule: rule, NeighborhoodID: proposed.NeighborhoodId,
			})
		}
	}
	signed, err := signProposal(p.authority, path, decisions)
	if errors.As(err, &p.refusal) {
		return nil
	}
	p.requireNoError(err)
	var r *roster.Roster
	for _, entry := range slices.Backward(signed.Rosters) {
		r = schemetest.Must(roster.Parse(entry.Roster))
		if last := p.signedRosters[r.Neighborhood]; last == nil || last.Version < r.Version {
			p.signedRosters[r.Neighborhood] = r
		}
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

// signProposal has a sign the proposal at path, and returns the file that it writes.
func signProposal(
	a *authority.Authority, path string, decisions authority.Decisions,
) (*enrollmentpb.SignedRosters, error) {
	if _, err := schemetest.Must(a.Review(path, decisions)).Sign(path + ".signed"); err != nil {
		return nil, err
	}
	signed := &enrollmentpb.SignedRosters{}
	_, err := enrollmentpb.ReadFile(path+".signed", signed)
	return signed, err
}
