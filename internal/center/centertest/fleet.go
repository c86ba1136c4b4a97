// Package centertest provides the center's counterparts for tests and benchmarks:
// an enrollment authority, meters and an in-memory center. Its keys are
// deterministic and not secret.
package centertest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// FirstInterval is the first interval of the rosters from NewSpec.
const FirstInterval = 100

// Fleet is a deployment with all its private keys. Its methods panic on error.
type Fleet struct {
	Deployment *deployment.Deployment
	Secrets    config.CenterSecrets
	Authority  trust.Signer
}

func deriveSeed(name string) []byte {
	seed := sha256.Sum256([]byte(name))
	return seed[:]
}

// DeriveKey returns the private key of the meter or node called name.
func DeriveKey(name string) *keys.Private { return schemetest.Must(keys.NewPrivate(deriveSeed(name))) }

// DeriveEpochKey returns the private epoch key of the meter with an ID.
func DeriveEpochKey(id string) *keys.Private { return DeriveKey(id + "/epoch") }

// NewFleet returns a deployment with the default timing.
func NewFleet() *Fleet {
	paillierPublic, paillierPrivate := schemetest.PaillierKeys()
	root, authority := trust.SelfCertify(ed25519.NewKeyFromSeed(deriveSeed("authority")))
	f := &Fleet{
		Secrets: config.CenterSecrets{
			Agreement: DeriveKey("center"), Signing: ed25519.NewKeyFromSeed(deriveSeed("signing")),
			Paillier: paillierPrivate,
		},
		Authority: authority,
	}
	f.Deployment = &deployment.Deployment{
		FormatVersion: deployment.FormatVersion, ID: deriveSeed("deployment")[:deployment.IDSize],
		Timing:             deployment.DefaultTiming(),
		Root:               root,
		CenterSigningKey:   deployment.Hex(f.Secrets.Signing.Public().(ed25519.PublicKey)),
		CenterAgreementKey: f.Secrets.Agreement.Public(), CenterPaillierKey: paillierPublic,
	}
	return f
}

// NewMember returns the meter with an ID, whose private keys are DeriveKey(id) and DeriveEpochKey(id).
func NewMember(id string) roster.Member {
	return roster.Member{ID: id, Key: DeriveKey(id).Public(), EpochKey: DeriveEpochKey(id).Public()}
}

// NewSpec describes the first roster of neighborhood "nN", with meters "nN-m0" and so on.
func NewSpec(neighborhood uint32, meterCount int) roster.Spec {
	spec := roster.Spec{
		Neighborhood: neighborhood, NeighborhoodID: fmt.Sprintf("n%d", neighborhood), Epoch: 1, Version: 1,
		Scheme: scheme.ElGamal, FirstInterval: FirstInterval, ExpiryInterval: FirstInterval + 365*96,
	}
	for slot := range meterCount {
		spec.Members = append(spec.Members, NewMember(fmt.Sprintf("n%d-m%d", neighborhood, slot)))
	}
	return spec
}

// NewNeighborhood returns the definition of neighborhood "nN".
func NewNeighborhood(number uint32, replicas ...uint32) *rpc.Neighborhood {
	return &rpc.Neighborhood{
		Number: number, Id: fmt.Sprintf("n%d", number), Feeder: fmt.Sprintf("f%d", number/12), Replicas: replicas,
	}
}

// NewFogNodes returns the definitions of the fog nodes below count. Nothing
// listens on their addresses.
func NewFogNodes(count uint32) []*rpc.FogNode {
	var nodes []*rpc.FogNode
	for node := range count {
		name, address := fmt.Sprintf("fog%d", node), fmt.Sprintf("127.0.0.1:%d", node+1)
		key := DeriveKey(name).Public()
		nodes = append(nodes, &rpc.FogNode{
			Node: node, Name: name, MeterAddress: address, RpcAddress: address, Key: key[:],
		})
	}
	return nodes
}

// ReplaceCertificate certifies the authority's key again, under the next serial. The first
// root and successorKeys sign.
func (f *Fleet) ReplaceCertificate(successorKeys ...ed25519.PrivateKey) {
	certificate := &f.Authority.Certificate
	certificate.Serial, certificate.Signatures = certificate.Serial+1, trust.Signatures{}
	for _, key := range append(successorKeys, f.Authority.Key) {
		schemetest.Must(0, certificate.Sign(f.Deployment.Root, key))
	}
}

// SignRoster returns the signed first version of an epoch.
func (f *Fleet) SignRoster(spec roster.Spec) []byte {
	seed := [32]byte{byte(f.Authority.Certificate.Serial - 1)} // Two epochs with one number differ in their seeds.
	return f.encodeSigned(schemetest.Must(roster.New(spec, rand.NewChaCha8(seed))))
}

// SignAmendment returns the signed successor of previous.
func (f *Fleet) SignAmendment(previous *roster.Roster, amendment roster.Amendment) []byte {
	return f.encodeSigned(schemetest.Must(previous.Amend(amendment)))
}

func (f *Fleet) encodeSigned(r *roster.Roster) []byte {
	return schemetest.Must(schemetest.Must(r, r.Sign(f.Deployment, f.Authority)).MarshalBinary())
}

// GetReadingWh returns the reading of a slot in RunInterval.
func GetReadingWh(slot int) int64 { return int64(slot + 1) }

// RunInterval acts as the meters, holders and fog nodes of one interval, from the
// roster and grants that a center served. It returns the Freeze's aggregate and
// the Publish's unmasked ciphertext.
func (f *Fleet) RunInterval(
	served *rpc.EpochConfig, interval uint32, included slotset.Set,
) (aggregate, unmasked []byte) {
	r := schemetest.Must(roster.Parse(served.Roster))
	params := r.SchemeParams(f.Deployment)
	epoch := schemetest.Must(schemes.NewEpoch(params))
	getSecrets := func(slot int) scheme.MeterSecrets {
		key := DeriveEpochKey(r.Members[slot].ID)
		secret := schemetest.Must(key.Agree(f.Deployment.CenterAgreementKey))
		grant := served.Grants[slot*centerlink.GrantSize:][:centerlink.GrantSize]
		return scheme.MeterSecrets{
			Slot: slot, Key: key, Center: secret,
			Scale: schemetest.Must(centerlink.OpenGrant(secret, params.Context, slot, grant)),
		}
	}
	aggregator, random := epoch.NewAggregator(), rand.NewChaCha8([32]byte{})
	for slot := range included.All() {
		state, offsets, err := epoch.SetUpMeter(getSecrets(slot))
		report := schemetest.Must(epoch.Encrypt(random, schemetest.Must(state, err), interval, GetReadingWh(slot)))
		schemetest.Must(aggregator, aggregator.Add(report, offsets))
	}
	var responses []scheme.Response
	for holder, slot := range r.Committee[:r.Threshold] {
		state := schemetest.Must(epoch.SetUpHolder(getSecrets(slot), holder, r.ListEpochKeys(), nil))
		responses = append(responses, scheme.Response{
			Holder: holder, Value: schemetest.Must(epoch.Respond(state, interval, included)),
		})
	}
	aggregate = aggregator.Bytes()
	return aggregate, schemetest.Must(epoch.Unmask(interval, aggregate, responses))
}
