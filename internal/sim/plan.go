package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/sim/loopback"
	"fogsum.example/fogsum/internal/sim/scenario"
)

const (
	// maxSetupDuration is how far before the first interval simulated time starts.
	maxSetupDuration = 3 * time.Hour

	portsPerFog    = 2
	portsPerCenter = 3
)

// plan is what the first meter host decides, and the other hosts fetch from it.
type plan struct {
	Centers []provision.CenterNode
	Fogs    []provision.FogNode
	// FirstInterval is the deployment's number of the scenario's interval 0.
	FirstInterval uint32
	// SetupClockOffset is simulated minus real time during key setup.
	SetupClockOffset time.Duration
	PortBlocks       []int

	// Only meter hosts get the enrollment authority's key and the API token.
	AuthorityKey ed25519.PrivateKey
	Token        string
	// Files holds a host's credentials, by path in the cluster directory.
	Files map[string][]byte
}

func (p *plan) getRPCAddress(node scenario.Node) string {
	if node.Tier == scenario.TierCenter {
		return p.Centers[node.Index].RPCAddress
	}
	return p.Fogs[node.Index].RPCAddress
}

func getIdentity(node scenario.Node) pki.Identity {
	if node.Tier == scenario.TierCenter {
		return pki.Identity{Role: pki.RoleCenter, Node: uint32(node.Index)}
	}
	return pki.Identity{Role: pki.RoleFog, Node: uint32(node.Index)}
}

func computeFingerprint(values ...any) (string, error) {
	encoded, err := json.Marshal(values)
	return fmt.Sprintf("%x", sha256.Sum256(encoded)), err
}

func (r *run) reserveLoopbackPorts() ([]uint16, error) {
	reservation, err := loopback.ReservePorts(portsPerCenter*r.Scenario.CenterNodes+
		portsPerFog*r.Scenario.CountFogProcesses(), r.plan.PortBlocks)
	if err != nil {
		return nil, err
	}
	r.addCleanup(reservation.Release)
	r.plan.PortBlocks = reservation.Blocks
	return reservation.Ports, nil
}

func (r *run) assignAddresses() error {
	getPort := func(index int) uint16 { return r.Hosts.BasePort + 1 + uint16(index) }
	if !r.isDistributed {
		ports, err := r.reserveLoopbackPorts()
		if err != nil {
			return err
		}
		getPort = func(index int) uint16 { return ports[index] }
	}
	usedPortCounts := map[netip.Addr]int{}
	for _, node := range listNodes(r.Scenario) {
		address, err := resolveHost(r.Hosts.getNodeHost(node))
		if err != nil {
			return err
		}
		takeAddress := func() netip.AddrPort {
			usedPortCounts[address]++
			return netip.AddrPortFrom(address, getPort(usedPortCounts[address]-1))
		}
		rpcAddress, metricsAddress := takeAddress(), takeAddress().String()
		if node.Tier == scenario.TierCenter {
			r.plan.Centers = append(r.plan.Centers, provision.CenterNode{
				Node: uint32(node.Index), RPCAddress: rpcAddress.String(), MetricsAddress: metricsAddress,
				APIAddress: takeAddress().String(),
			})
		} else {
			r.plan.Fogs = append(r.plan.Fogs, provision.FogNode{
				Node: uint32(node.Index), RPCAddress: rpcAddress.String(), MetricsAddress: metricsAddress,
				MeterAddress: rpcAddress,
			})
		}
	}
	return nil
}

// createPlan provisions a new deployment in the cluster directory.
func (r *run) createPlan() error {
	authorityPublicKey, authorityKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	timing := r.Scenario.Timing
	r.plan = plan{
		FirstInterval: timing.IntervalAt(time.Now()), SetupClockOffset: -maxSetupDuration - timing.Interval,
		AuthorityKey: authorityKey, Token: api.GenerateToken(),
	}
	if err := r.assignAddresses(); err != nil {
		return err
	}
	_, err = provision.Create(r.cluster.Path, provision.Spec{
		Timing: timing, Root: trust.NewSingleKeyRoot(trust.PublicKey(authorityPublicKey)), Centers: r.plan.Centers,
		Fogs: r.plan.Fogs,
	})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.cluster.Path, tokenName), []byte(r.plan.Token+"\n"), 0o600)
}

// encodePlan returns the plan with the credentials that host needs, and no others.
func (r *run) encodePlan(host string) ([]byte, error) {
	share := r.plan
	var identities []pki.Identity
	if slices.Contains(r.Hosts.Meter, host) {
		identities = append(identities, pki.Identity{Role: pki.RoleOperator})
	} else {
		share.AuthorityKey, share.Token = nil, ""
	}
	for _, node := range listNodes(r.Scenario) {
		if r.Hosts.getNodeHost(node) == host {
			identities = append(identities, getIdentity(node))
		}
	}
	share.Files = map[string][]byte{}
	for _, identity := range identities {
		directory := r.cluster.GetIdentityPath(identity)
		entries, err := os.ReadDir(directory)
		for _, entry := range entries {
			if err == nil && !entry.IsDir() {
				share.Files[filepath.Join(filepath.Base(directory),
					entry.Name())], err = os.ReadFile(filepath.Join(directory, entry.Name()))
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return json.Marshal(share)
}

// installPlan is the inverse of encodePlan. It keeps the nodes' data directories.
func (r *run) installPlan(data []byte) error {
	if err := json.Unmarshal(data, &r.plan); err != nil {
		return fmt.Errorf("decode plan: %w", err)
	}
	for name, content := range r.plan.Files {
		if !filepath.IsLocal(name) {
			return fmt.Errorf("plan has the file %q, which is outside the cluster directory", name)
		}
		path := filepath.Join(r.cluster.Path, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
