package simtest

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/consensus/memnode"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/meter"
)

// neighborhood is the operator's record of what the center has accepted.
type neighborhood struct {
	definition   *rpc.Neighborhood
	roster       *roster.Roster
	routeVersion uint32
	cache        *meter.Cache
	// signedVersion is the latest roster version, whether or not it is accepted.
	signedVersion uint16
}

// provisionCluster starts the center, commits the deployment, and starts the fog
// nodes and meters. Key setup is still ahead, and is exposed to faults.
func (s *simulation) provisionCluster() {
	s.createDeployment()
	s.startCenters()
	request := &rpc.ApplyRequest{}
	for range s.FogCount {
		request.FogNodes = append(request.FogNodes, s.addFog())
	}
	for _, meterCount := range s.MeterCounts {
		n := s.addNeighborhood(meterCount)
		request.Neighborhoods = append(request.Neighborhoods, n.definition)
		request.Rosters = append(request.Rosters, s.signRoster(n.roster))
	}
	isApplied := false
	s.submitChange(request, func(rejection error) {
		requireNoError(rejection)
		isApplied = true
	})
	for !isApplied {
		if !s.runNextEvent(s.Timing.Interval) {
			s.failf(Liveness, "a new center without faults committed nothing in a whole interval")
		}
	}
	for _, f := range s.fogs {
		f.startIfDue()
	}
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
	s.deployment = &deployment.Deployment{
		FormatVersion: deployment.FormatVersion, ID: s.drawBytes(deployment.IDSize), Timing: s.Timing,
		AuthorityKey:       deployment.Hex(s.operator.authorityKey.Public().(ed25519.PublicKey)),
		CenterSigningKey:   deployment.Hex(s.centerSecrets.Signing.Public().(ed25519.PublicKey)),
		CenterAgreementKey: s.centerSecrets.Agreement.Public(),
		CenterPaillierKey:  paillierPublicKey,
	}
}

func (s *simulation) startCenters() {
	var numbers []uint32
	for index := range s.CenterCount {
		c := &centerNode{number: uint32(index)}
		c.process = s.newProcess("center", index, firstCenterEndpoint+index, c)
		s.centers, numbers = append(s.centers, c), append(numbers, c.number)
	}
	for _, c := range s.centers {
		c.disk = memnode.Bootstrap(numbers)
		c.startIfDue()
	}
}

func (s *simulation) addFog() *rpc.FogNode {
	index := len(s.fogs)
	f := &fogNode{
		number: uint32(index), key: requireValue(keys.Generate(s.entropy)), preferredCenter: index % s.CenterCount,
		address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(4000+index)),
		disk:    fogDisk{MemFS: vfs.NewCrashableMem()},
	}
	f.process = s.newProcess("fog", index, index, f)
	s.fogs = append(s.fogs, f)
	publicKey := f.key.Public()
	return &rpc.FogNode{
		Node: f.number, MeterAddress: f.address.String(), RpcAddress: f.address.String(), Key: publicKey[:],
	}
}

func (s *simulation) addNeighborhood(meterCount int) *neighborhood {
	number := len(s.operator.neighborhoods)
	definition := &rpc.Neighborhood{Number: uint32(number), Id: fmt.Sprint("n", number)}
	for offset := range s.ReplicaCount {
		definition.Replicas = append(definition.Replicas, uint32((number+offset)%s.FogCount))
	}
	spec := roster.Spec{
		Neighborhood: definition.Number, NeighborhoodID: definition.Id, Epoch: 1, Version: 1, Scheme: s.Scheme,
		FirstInterval: firstInterval, ExpiryInterval: firstInterval + deployment.RetainedIntervals,
	}
	for range meterCount {
		spec.Members = append(spec.Members, s.addMeter().getMember())
	}
	n := &neighborhood{
		definition: definition, roster: requireValue(roster.New(spec, s.entropy)), routeVersion: 1,
		cache: meter.NewCache(),
	}
	s.operator.neighborhoods = append(s.operator.neighborhoods, n)
	return n
}

func (m *meterNode) getMember() roster.Member { return roster.Member{ID: m.name, Key: m.key.Public()} }

func (s *simulation) installNewMeters(n *neighborhood) {
	for _, member := range n.roster.Members {
		if m := s.history.metersByID[member.ID]; !m.isInstalled() {
			m.installMeter(n)
		}
	}
}

func (s *simulation) signRoster(r *roster.Roster) []byte {
	requireNoError(r.Sign(s.deployment.ID, s.operator.authorityKey))
	s.operator.neighborhoods[r.Neighborhood].signedVersion = r.Version
	s.history.signedRosters[string(r.Signature)] = r
	return requireValue(r.MarshalBinary())
}

func (s *simulation) encodeRoute(n *neighborhood) []byte {
	route := roster.Route{Neighborhood: n.definition.Number, Version: n.routeVersion}
	for _, node := range n.definition.Replicas {
		route.Replicas = append(route.Replicas, roster.Endpoint{
			Node: node, Address: s.fogs[node].address, Key: s.fogs[node].key.Public(),
		})
	}
	requireNoError(route.Sign(s.deployment.ID, s.centerSecrets.Signing))
	return requireValue(route.MarshalBinary())
}
