package privacytest

// Attacks through the order of rosters, and through keys of the authority that have been replaced.

import (
	"crypto/ed25519"
	"math"
	"path/filepath"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/meter"
)

// checkSilenced has honest replicas serve e. The attack has succeeded unless its total is then exact.
func (e *epoch) checkSilenced() (*int64, int64) {
	e.rebootMeters(homeNeighborhood)
	for _, d := range e.listHonestDevices() {
		e.recordReading(d, targetInterval) // An unconfirmed reading starts a sync.
		e.confirmRoster(d)
	}
	all := slotset.NewFull(len(e.roster.Members))
	total := e.recoverSum(all, e.collectReports(targetInterval))
	return reportSuccess(total == nil || *total != e.sumReadings(all))
}

// skipAmendment has one replica serve the next version of a scheduled epoch before that of the current one.
func skipAmendment(f *fixture) (*int64, int64) {
	current := f.startEpoch(f.makeSpec(f.addDevices(20, 0)))
	scheduled := f.signEpoch(homeNeighborhood, 2, rotationInterval, rotationInterval+intervalsPerDay).deliverRoster()
	amended := schemetest.Must(roster.Schedule{current.roster, scheduled.roster}.Amend(
		roster.Amendment{Interval: targetInterval, Add: f.addDevices(1, 0)}))
	later := f.signRoster(amended[1], f.authorityKey)
	for _, d := range f.devices[:20] {
		later.serveRoster(d, nil)
	}
	return f.signRoster(amended[0], f.authorityKey).checkSilenced()
}

// skipEpoch has one replica serve the second of two epochs that have the same epoch keys.
func skipEpoch(f *fixture) (*int64, int64) {
	f.startEpoch(f.makeSpec(f.addDevices(6, 0)))
	skipped := f.signEpoch(homeNeighborhood, 2, targetInterval, rotationInterval+intervalsPerDay)
	f.signEpoch(homeNeighborhood, 3, rotationInterval, rotationInterval+intervalsPerDay).deliverRoster()
	return skipped.checkSilenced()
}

// prolongEpochKeys has a careless authority list the keys of one epoch in the next, to its full length.
func prolongEpochKeys(f *fixture) (*int64, int64) {
	s := f.prepareSecondEpoch()
	next := f.signEpoch(homeNeighborhood, 3, rotationInterval, rotationInterval+45*intervalsPerDay)
	s.deliverRoster()
	s.reports = s.collectReports(targetInterval)
	next.deliverRoster()
	f.runTimersUntil(targetInterval + 52*intervalsPerDay + 1)
	return s.decryptWithPeerKeys(), f.getVictim().wh
}

// issueCertificate returns a new signing key, certified by rootKeys.
func (f *fixture) issueCertificate(
	serial uint32, succession *trust.Succession, rootKeys ...ed25519.PrivateKey,
) trust.Signer {
	signer := trust.Signer{Key: f.generateSigningKey()}
	signer.Certificate = trust.Certificate{
		Serial: serial, NotAfter: f.now.Wall.AddDate(2, 0, 0), Key: trust.GetPublicKey(signer.Key),
		Succession: succession,
	}
	for _, key := range rootKeys {
		f.requireNoError(signer.Certificate.Sign(f.deployment.Root, key))
	}
	return signer
}

func (f *fixture) generateSigningKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(f.generateKey().Bytes())
}

func (f *fixture) signSpec(spec roster.Spec, signer trust.Signer) *epoch {
	r := schemetest.Must(roster.New(spec, f.random))
	f.requireNoError(r.Sign(f.deployment, signer))
	return f.newEpoch(r)
}

// blockSuccessors delivers what forgeRosters returns under the authority's stolen key. The authority
// then replaces that key, and starts an epoch with the epoch keys that the center has.
func blockSuccessors(forgeRosters func(*epoch) []*roster.Roster) attackFunc {
	return func(f *fixture) (*int64, int64) {
		first := f.startEpoch(f.makeSpec(f.addDevices(6, 0)))
		first.collectReports(firstInterval)
		spec := f.makeSpec(f.listMembers())
		spec.Epoch, spec.Version, spec.FirstInterval = 2, 2, targetInterval
		for _, r := range forgeRosters(first) {
			f.signRoster(r, f.authorityKey).deliverRoster()
		}
		return f.signSpec(spec, f.issueCertificate(2, nil, f.authorityKey)).checkSilenced()
	}
}

func (f *fixture) forgeEpoch(number uint16, first uint32, members []roster.Member) *roster.Roster {
	spec := f.makeSpec(members)
	spec.Epoch, spec.Version, spec.FirstInterval, spec.ExpiryInterval = number, number, first, first+intervalsPerDay
	return buildRoster(spec)
}

func forgeLastEpoch(e *epoch) []*roster.Roster {
	return []*roster.Roster{e.forgeEpoch(math.MaxUint16, firstInterval, e.addDevices(0, 6))}
}

// forgeNextEpoch takes the epoch number, the version and the epoch keys of the next genuine roster.
func forgeNextEpoch(e *epoch) []*roster.Roster {
	return []*roster.Roster{e.forgeEpoch(2, firstInterval, e.listMembers())}
}

func forgeLastVersion(e *epoch) []*roster.Roster {
	amended := schemetest.Must(e.roster.Amend(roster.Amendment{}))
	amended.Version = math.MaxUint16
	return []*roster.Roster{amended}
}

// forgeFutureTime makes the meters erase their epoch, as if a year had passed.
func forgeFutureTime(e *epoch) []*roster.Roster {
	return []*roster.Roster{e.forgeEpoch(math.MaxUint16, firstInterval+365*intervalsPerDay, e.addDevices(0, 6))}
}

// handOver returns a signer under a new root of three keys, to which the first root has handed over.
func (f *fixture) handOver(serial uint32) trust.Signer {
	first, second := f.generateSigningKey(), f.generateSigningKey()
	successor := schemetest.Must(trust.NewRoot(2, trust.GetPublicKey(first), trust.GetPublicKey(second),
		trust.GetPublicKey(f.generateSigningKey())))
	return f.issueCertificate(serial, &trust.Succession{Root: successor}, f.authorityKey, first, second)
}

// useFirstRoot has the single key of the first root, after the victim has left it.
func useFirstRoot(certify func(*fixture) trust.Signer) attackFunc {
	return func(f *fixture) (*int64, int64) {
		spec := f.makeSpec(f.addDevices(6, 0))
		f.startEpoch(spec)
		spec.Epoch, spec.Version, spec.Members = 2, 2, f.listMembers()
		if len(f.signSpec(spec, f.handOver(2)).deliverRoster().collectReports(firstInterval)) != 6 {
			f.t.Fatal("the meters have not followed the successor root")
		}
		f.rebootMeters(homeNeighborhood)
		spec = f.surroundVictim()
		spec.Epoch, spec.Version, spec.FirstInterval = 3, 3, targetInterval
		return f.signSpec(spec, certify(f)).deliverRoster().recoverVictimReading()
	}
}

func certifyHighestSerial(f *fixture) trust.Signer {
	return f.issueCertificate(math.MaxInt32, nil, f.authorityKey)
}

func handOverAgain(f *fixture) trust.Signer { return f.handOver(3) }

// addUnattestedMeter adds a meter of protocol version 1, which pins the root of its deployment file
// when it is upgraded. The authority knows it from an archive of version 1.
func (p *proposer) addUnattestedMeter(pinnedRoot trust.Root) {
	genuine, altered := p.deployment, *p.deployment
	key := p.generateKey()
	p.deployment, altered.Root = &altered, pinnedRoot
	d := p.newDevice()
	d.member.Key = key.Public()
	p.requireNoError(d.storage.Commit(meter.Entry{Key: 1 << 56, Value: append([]byte{1}, key.Bytes()...)}))
	p.startDevice(d)
	d.member.EpochKey = schemetest.Must(meter.LoadEnrollmentRecord(d.storage)).EpochKey
	p.deployment = genuine
}

// hideWrongRootOfUpgradedMeter is hideWrongRoot for a meter that has no enrollment record.
func hideWrongRootOfUpgradedMeter(f *fixture) (*int64, int64) {
	p := newProposer(f.t, nil)
	p.schemeID = f.schemeID
	p.addUnattestedMeter(trust.NewSingleKeyRoot(trust.GetPublicKey(p.centerSigningKey)))
	victim := p.getVictim()
	homes := append([]roster.Member{victim.member}, p.addDevices(11, 0)...)
	deliverWithCopy := func(e *epoch) {
		e.deliverRoster()
		p.signRoster(new(*e.roster), p.centerSigningKey).serveRoster(victim, nil)
	}
	spec := p.makeSpec(homes)
	spec.NeighborhoodID, spec.FirstInterval, spec.ExpiryInterval = "n1", firstInterval-30, firstInterval+100
	archived := p.signSpec(spec, p.loadTrialSigner())
	deliverWithCopy(archived)
	p.replaceArchive(archived.roster)

	rotation := p.makeRoster(homeNeighborhood, homes)
	rotation.Rotate = true
	e := p.submitProposal(firstInterval, rotation)
	if deliverWithCopy(e); e.roster.GetEpochKey(victimSlot) == (keys.Public{}) {
		late := schemetest.Must(identity.ParseEpochKey(victim.uploadedKey))
		e = p.newEpoch(e.roster.AddLateKeys(roster.LateKey{Key: late.Key, Signature: late.Signature}))
		deliverWithCopy(e)
	}
	all := slotset.NewFull(len(homes))
	reports := e.collectReports(firstInterval)
	if reports[victimSlot].Report == nil {
		f.t.Fatal("the victim has not reported")
	}
	if e.decryptSum(firstInterval, all, reports, e.requestSharesAfterSync(firstInterval, all)) == nil {
		return nil, 0
	}
	spec = p.surroundVictim()
	spec.Epoch, spec.Version, spec.FirstInterval = 3, 3, targetInterval
	return p.signRoster(buildRoster(spec), p.centerSigningKey).deliverRoster().recoverVictimReading()
}

// loadTrialSigner returns a signer that the root keys of the authority's trial directory have certified.
func (p *proposer) loadTrialSigner() trust.Signer {
	signer := p.issueCertificate(1, nil)
	request := authority.CertificateRequest{Root: p.deployment.Root, Certificate: signer.Certificate}
	for _, holder := range []string{"root-1", "root-2"} {
		p.requireNoError(request.Sign(filepath.Join(p.authorityPath, holder)))
	}
	signer.Certificate = request.Certificate
	return signer
}

// replaceArchive gives the authority an archive of version 1, which has rosters and no registry.
func (p *proposer) replaceArchive(r *roster.Roster) {
	schemetest.Must(enrollmentpb.WriteFile(filepath.Join(p.authorityPath, "archive"),
		&enrollmentpb.AuthorityArchive{Rosters: [][]byte{schemetest.Must(r.MarshalBinary())}}))
	p.openAuthority(signingInterval)
	p.signedRosters[r.Neighborhood] = r
}
