package replica

// A replica that is cut off from the center learns of new replicas and leaders from their certificates. It must
// answer them, because it may be the only one with a receipted report.

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// localGroupNumber is no neighborhood's number. The records of its group are not replicated.
const localGroupNumber = math.MaxUint32 - 1

func (a *Assignment) isCertificateValid(certificate *rpc.ReplicaCertificate, sender uint32) bool {
	return certificate.IsValidFor(sender, a.host.Deployment.ID, a.certificateKeys)
}

// IsSyncCertified reports whether the center has named p as the leader under the fence of the Sync in message.
func (a *Assignment) IsSyncCertified(p *peer.Peer, message *rpc.GroupMessage) bool {
	sync, certificate := message.GetSync(), message.GetSync().GetCertificate()
	return sync.GetFence() != 0 && certificate.GetFence() == sync.Fence &&
		certificate.Neighborhood == message.Neighborhood && a.isCertificateValid(certificate, p.Node)
}

// isNewerThanAssignment reports whether certificate follows a change of a neighborhood whose records this node has.
// Without an assignment, that of any leader may.
func (a *Assignment) isNewerThanAssignment(certificate *rpc.ReplicaCertificate) bool {
	if a.isRegistrationOverdue() {
		return certificate.GetFence() != 0
	}
	if n := a.neighborhoods[certificate.GetNeighborhood()]; n != nil {
		return certificate.GetConfigVersion() > n.latestConfigVersion
	}
	former := a.formerNeighborhoods[certificate.GetNeighborhood()]
	return former != nil && certificate.GetConfigVersion() > former.ConfigVersion
}

// isRegistrationOverdue reports whether the node has no assignment, and expects none soon.
func (a *Assignment) isRegistrationOverdue() bool {
	return !a.host.Center.IsRegistered() && a.host.Center.IsUnreachable()
}

// addCertifiedPeer makes sender a peer until the next assignment, or returns nil if no certificate permits that.
func (a *Assignment) addCertifiedPeer(sender uint32, certificates []*rpc.ReplicaCertificate) *peer.Peer {
	// One envelope costs at most one verification.
	index := slices.IndexFunc(certificates, a.isNewerThanAssignment)
	if index < 0 || !a.isCertificateValid(certificates[index], sender) {
		return nil
	}
	p := peer.New(sender, a.host.Timer.Now, a.host.Delays.HeartbeatTolerance)
	p.Address = certificates[index].RpcAddress
	a.host.Peers.Add(p)
	return p
}

// listCertificates returns this node's certificates for the neighborhoods whose records p may have.
func (a *Assignment) listCertificates(p *peer.Peer) (certificates []*rpc.ReplicaCertificate) {
	for _, m := range a.Meshes {
		for _, n := range m.Neighborhoods {
			if n.Certificate != nil && (m.HasReplica(p.Node) || n.HasFormerReplica(p)) {
				certificates = append(certificates, n.Certificate)
			}
		}
	}
	return certificates
}

// storeCertificateKeys stores the keys that the deployment file lacks, because a rotation does not update that file on
// a fog node.
func (a *Assignment) storeCertificateKeys() {
	records, isCurrent := a.host.Log.State.Group(localGroupNumber), map[store.TableKey]bool{}
	for _, key := range a.certificateKeys {
		if len(key) == len(a.host.Deployment.CenterSigningKey) &&
			!slices.Equal(key, a.host.Deployment.CenterSigningKey) {
			tableKey := store.TableKey{Kind: store.KindCertificateKey, Interval: binary.BigEndian.Uint32(key)}
			isCurrent[tableKey] = true
			if isNew, _ := records.Put(store.Record{TableKey: tableKey, Value: key}); isNew { // the kind is valid
				a.host.ScheduleWrite(true)
			}
		}
	}
	records.DeleteTables(func(key store.TableKey) bool { return !isCurrent[key] })
}

// loadCertificateKeys sets the keys that are used until the first assignment.
func (a *Assignment) loadCertificateKeys() {
	for _, key := range a.host.Deployment.ListCenterSigningKeys(time.Time{}) {
		a.certificateKeys = append(a.certificateKeys, key)
	}
	records := a.host.Log.State.Group(localGroupNumber)
	for _, key := range records.ListTableKeys() {
		a.certificateKeys = append(a.certificateKeys, records.Table(key).Get(0))
	}
}

// NewRelayNeighborhood returns a neighborhood that the assignment lacks, from the certificate of its leader. It has no
// records and no config. It may be in any mesh of leader, so its Mesh lists the replicas of all of those.
func (a *Assignment) NewRelayNeighborhood(leader *peer.Peer, certificate *rpc.ReplicaCertificate) *Neighborhood {
	state := &rpc.MeshState{Fence: certificate.Fence, Members: []*rpc.Member{{Node: leader.Node}}, Mesh: &rpc.Mesh{}}
	for _, m := range a.Meshes {
		if m.HasReplica(leader.Node) {
			state.Mesh.Replicas = append(state.Mesh.Replicas, m.State.Mesh.Replicas...)
		}
	}
	return &Neighborhood{
		Group: &replication.Group{}, Host: a.host, Number: certificate.Neighborhood,
		Mesh:                &Mesh{Host: a.host, State: state, Timing: a.host.Deployment.Timing},
		latestConfigVersion: certificate.ConfigVersion,
	}
}

// IsOlderThan reports whether certificate names a later leader than n has. The config version is compared first,
// because the fences of different meshes are not comparable.
func (n *Neighborhood) IsOlderThan(certificate *rpc.ReplicaCertificate) bool {
	return cmp.Or(cmp.Compare(certificate.GetConfigVersion(), n.latestConfigVersion),
		cmp.Compare(certificate.GetFence(), n.Mesh.State.Fence)) > 0
}
