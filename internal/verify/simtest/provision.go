package simtest

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/consensus/memnode"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/sim/accelerator"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/meter"
)

// neighborhood is the operator's record of what the center has accepted.
type neighborhood struct {
	definition *rpc.Neighborhood
	roster     *roster.Roster
	mesh       *mesh
	// meters is every meter that a roster has listed.
	meters      []*meterNode
	cache       *meter.Cache
	accelerator accelerator.Neighborhood
}

// provisionCluster starts the center, commits the deployment, and starts the fog
// nodes and meters. Key setup is still ahead, and is exposed to faults.
func (s *simulation) provisionCluster() {
	s.provisionServers()
	s.installAllMeters()
}

func (s *simulation) provisionServers() {
	s.createDeployment()
	s.bootstrapCenters()
	s.startCenters()
	if s.HasUpgrade {
		s.upgrade.commitOutdatedEntry()
	}
	for range min(s.MeshCount, len(s.MeterCounts)) {
		s.addMesh()
	}
	request := s.buildLinkChange()
	for range s.FogCount {
		request.FogNodes = append(request.FogNodes, s.addFog(requireValue(keys.Generate(s.entropy))).getDefinition())
	}
	for _, meterCount := range s.MeterCounts {
		n := s.createNeighborhood(meterCount)
		request.Neighborhoods = append(request.Neighborhoods, n.definition)
		request.Rosters = append(request.Rosters, s.signRoster(n.roster))
	}
	s.applyAndStartFogs(request)
}

// buildLinkChange tells the center all that an operator states of a link.
func (s *simulation) buildLinkChange() *rpc.ApplyRequest {
	request := &rpc.ApplyRequest{}
	for _, m := range s.operator.meshes {
		m.definition.Radio = &rpc.Radio{Nat: s.Mesh.NATTimeout > 0}
		request.Meshes = append(request.Meshes, m.definition)
	}
	return request
}

func (s *simulation) applyAndStartFogs(request *rpc.ApplyRequest) {
	isApplied, timeout := false, s.now+s.Timing.Interval
	s.submitChange(request, func(rejection error) {
		requireNoError(rejection)
		isApplied = true
	})
	for !isApplied {
		if !s.runNextEvent(timeout) {
			s.failf(Liveness, "a new center without faults committed nothing in a whole interval")
		}
	}
	for _, f := range s.fogs {
		f.startIfDue()
	}
}

func (s *simulation) installAllMeters() {
	s.createCollectors()
	for _, n := range s.operator.neighborhoods {
		s.installNewMeters(n)
	}
}

func (s *simulation) drawBytes(length int) []byte {
	data := make([]byte, length)
	requireValue(s.entropy.Read(data))
	return data
}

func (s *simulation) createDeployment() {
	paillierPublicKey, paillierPrivateKey := schemetest.PaillierKeys()
	s.operator.authorityKey = ed25519.NewKeyFromSeed(s.drawBytes(ed25519.SeedSize))
	s.centerSecrets = config.CenterSecrets{
		Agreement: requireValue(keys.Generate(s.entropy)),
		Signing:   ed25519.NewKeyFromSeed(s.drawBytes(ed25519.SeedSize)),
		Paillier:  paillierPrivateKey,
	}
	root, _ := trust.SelfCertify(s.operator.authorityKey)
	s.deployment = &deployment.Deployment{
		FormatVersion: deployment.FormatVersion, ID: s.drawBytes(deployment.IDSize), Timing: s.Timing,
		Root:               root,
		CenterSigningKey:   deployment.Hex(s.centerSecrets.Signing.Public().(ed25519.PublicKey)),
		CenterAgreementKey: s.centerSecrets.Agreement.Public(),
		CenterPaillierKey:  paillierPublicKey,
	}
}

func (s *simulation) addCenter() *centerNode {
	index := len(s.centers)
	c := &centerNode{number: uint32(index)}
	c.process = s.newProcess("center", index, firstCenterEndpoint+index, c)
	s.centers = append(s.centers, c)
	return c
}

func (s *simulation) bootstrapCenters() {
	var numbers []uint32
	for range s.CenterCount {
		numbers = append(numbers, s.addCenter().number)
	}
	for _, c := range s.centers {
		c.disk = memnode.Bootstrap(numbers)
	}
}

func (s *simulation) startCenters() {
	for _, c := range s.centers {
		c.startIfDue()
	}
}

func (s *simulation) addFog(key *keys.Private) *fogNode {
	index := len(s.fogs)
	f := &fogNode{
		number: uint32(index), key: key, preferredCenter: index % s.CenterCount,
		address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(4000+index)),
		disk:    fogDisk{MemFS: vfs.NewCrashableMem()},
	}
	f.process = s.newProcess("fog", index, index, f)
	s.fogs = append(s.fogs, f)
	return f
}

func (f *fogNode) getDefinition() *rpc.FogNode {
	publicKey := f.key.Public()
	return &rpc.FogNode{
		Node: f.number, MeterAddress: f.address.String(), RpcAddress: f.address.String(), Key: publicKey[:],
	}
}

func (s *simulation) addMesh() {
	index := len(s.operator.meshes)
	definition := &rpc.Mesh{Number: uint32(index + 1), Name: fmt.Sprint("mesh", index+1)}
	for offset := range s.ReplicaCount {
		definition.Replicas = append(definition.Replicas, uint32((index+offset)%s.FogCount))
	}
	s.operator.meshes = append(s.operator.meshes, &mesh{definition: definition})
}

func (s *simulation) createNeighborhood(meterCount int) *neighborhood {
	number := len(s.operator.neighborhoods)
	definition := &rpc.Neighborhood{
		Number: uint32(number), Id: formatNeighborhoodID(uint32(number)), Mesh: uint32(number%s.MeshCount + 1),
	}
	spec := roster.Spec{
		Neighborhood: definition.Number, NeighborhoodID: definition.Id, Epoch: 1, Version: 1, Scheme: s.Scheme,
		FirstInterval:  s.getFirstRosterInterval(),
		ExpiryInterval: firstInterval + cmp.Or(s.ValidIntervalCount, 2*s.Timing.CountRetainedIntervals()),
		HasReactive:    s.hasReactive(definition.Number, s.Scheme),
	}
	for range meterCount {
		spec.Members = append(spec.Members, s.createMeter().getMember())
	}
	if number < len(s.LabelCounts) {
		spec.Labels = scenario.AssignLabels(spec.Members, s.LabelCounts[number])
	}
	return s.operator.addNeighborhood(definition, requireValue(roster.New(spec, s.entropy)))
}

func (o *operator) addNeighborhood(definition *rpc.Neighborhood, first *roster.Roster) *neighborhood {
	n := &neighborhood{
		definition: definition, roster: first, mesh: o.meshes[definition.Mesh-1], cache: meter.NewCache(),
	}
	o.neighborhoods = append(o.neighborhoods, n)
	return n
}

func (m *meterNode) getMember() roster.Member {
	record := requireValue(meter.LoadEnrollmentRecord(m.config.Storage))
	return roster.Member{ID: m.name, Key: record.Key, EpochKey: record.EpochKey}
}

func (s *simulation) installNewMeters(n *neighborhood) {
	route := s.encodeRoute(n)
	for _, member := range n.roster.Members {
		m := s.history.metersByID[member.ID]
		if !slices.Contains(n.meters, m) {
			n.meters = append(n.meters, m)
		}
		if !m.isInstalled() {
			m.installMeter(n, route)
		}
	}
}

func (s *simulation) signRoster(r *roster.Roster) []byte {
	_, signer := trust.SelfCertify(s.operator.authorityKey)
	requireNoError(r.Sign(s.deployment, signer))
	s.history.signedRosters[string(r.Signature)] = r
	return requireValue(r.MarshalBinary())
}

func (s *simulation) encodeRoute(n *neighborhood) []byte {
	state := s.history.state
	route, _, err := state.BuildRoute(state.GetGroup(n.definition.Number), s.centerSecrets.Agreement)
	requireNoError(err)
	requireNoError(route.Sign(s.deployment.ID, s.centerSecrets.Signing))
	return requireValue(route.MarshalBinary())
}
