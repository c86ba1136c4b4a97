package node

// A node that starts while it lacks the center has no incarnation and no assignment, but may be the only one with a
// receipted report. It gives its records to certified leaders, and takes no other part in a mesh.

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// localGroupNumber is no neighborhood's number. The records of its group are not replicated.
const localGroupNumber = math.MaxUint32 - 1

// getPeerIncarnation returns the incarnation for this node's envelopes.
func (n *Node) getPeerIncarnation() uint64 {
	if n.center.IsRegistered() {
		return n.center.GetIncarnation()
	}
	if n.provisionalIncarnation == 0 {
		n.provisionalIncarnation = peer.MakeProvisionalIncarnation(n.center.GetWallOrigin())
	}
	return n.provisionalIncarnation
}

// isRegistrationOverdue reports whether the node has no assignment, and expects none soon.
func (n *Node) isRegistrationOverdue() bool {
	return !n.center.IsRegistered() && n.center.IsUnreachable()
}

// serveUnregistered is handleMessage for a node without an incarnation.
func (n *Node) serveUnregistered(p *peer.Peer, message *rpc.GroupMessage) {
	if n.isSyncCertified(p, message) {
		n.log.NewGroup(message.Neighborhood).ReplyToSync(p, message.GetSync())
	} else {
		n.refuseMessage(p, message)
	}
}

// storeCertificateKeys stores those that the deployment file lacks, which a rotation does not update on a fog node.
func (n *Node) storeCertificateKeys() {
	records, isCurrent := n.log.State.Group(localGroupNumber), map[store.TableKey]bool{}
	for _, key := range n.certificateKeys {
		if len(key) == len(n.Deployment.CenterSigningKey) && !slices.Equal(key, n.Deployment.CenterSigningKey) {
			tableKey := store.TableKey{Kind: store.KindCertificateKey, Interval: binary.BigEndian.Uint32(key)}
			isCurrent[tableKey] = true
			if isNew, _ := records.Put(store.Record{TableKey: tableKey, Value: key}); isNew { // the kind is valid
				n.scheduleWrite(true)
			}
		}
	}
	records.DeleteTables(func(key store.TableKey) bool { return !isCurrent[key] })
}

// loadCertificateKeys sets the keys that are used until the first assignment.
func (n *Node) loadCertificateKeys() {
	for _, key := range n.Deployment.ListCenterSigningKeys(time.Time{}) {
		n.certificateKeys = append(n.certificateKeys, key)
	}
	records := n.log.State.Group(localGroupNumber)
	for _, key := range records.ListTableKeys() {
		n.certificateKeys = append(n.certificateKeys, records.Table(key).Get(0))
	}
}
