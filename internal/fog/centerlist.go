package fog

// Center nodes are replaced while a fog node runs, so it follows the members that the responses list.
// If all were replaced while it was down or cut off, it finds the new ones through its peers.
// After a restore on other machines, it finds them at the standby addresses that the previous center listed.

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/platform/yamlfile"
)

const (
	centersName          = "centers.yaml"
	centersFormatVersion = 1
	// maxPeerAddressCount bounds the connections that one peer's list can cause.
	maxPeerAddressCount = 16
	returnDelay         = time.Minute
)

// centersFile holds the center's members for the next start.
type centersFile struct {
	FormatVersion int `yaml:"format_version"`
	// Configured is the value of centers at the time. A new value, as after a restore, replaces Members.
	Configured []string `yaml:"configured"`
	Members    []string `yaml:"members"`
	// History is ExchangeResponse.History.
	History uint64 `yaml:"history,omitempty"`
	// Standby is ExchangeResponse.StandbyAddresses, which is empty before cluster version 5.
	Standby []string `yaml:"standby,omitempty"`
}

type centerConn struct {
	*grpc.ClientConn
	address string
	traffic *transport.Traffic
	// busyTime is the delay that the node's last response has announced, in nanoseconds.
	busyTime *atomic.Int64
}

func (c centerConn) getBusyTime() time.Duration { return time.Duration(c.busyTime.Load()) }

// centerList holds the connections to the center nodes. It is safe for concurrent use.
type centerList struct {
	config     *config.Fog
	host       host.Host
	logger     *slog.Logger
	failureLog rate.Sometimes
	// listedMembers holds members once the center itself has listed them. A heartbeat reads it
	// without the mutex, which is held during a write to the disk.
	listedMembers atomic.Value
	pacer         redialPacer

	mutex sync.Mutex
	// conns has the members and the addresses of listFallbacks.
	conns                  map[string]centerConn
	members, storedMembers []string
	standby, storedStandby []string
	history, storedHistory uint64
	// order has the members as this node tries them. preferredIndex locates there the one that is asked first.
	order          []string
	preferredIndex int
	// returnAt is the time at which a node that has left order[0] next tries to return to it.
	returnAt time.Time
	// hasFirstStopped means that order[0] has been without a connection since this node left it.
	hasFirstStopped bool
	// upkeep is nil unless runUpkeep is scheduled or running.
	upkeep   *time.Timer
	isClosed bool
	// peerMembers maps a fog node to its listedMembers.
	peerMembers map[uint32][]string
}

func newCenterList(c *config.Fog, h host.Host, logger *slog.Logger) (*centerList, error) {
	l := &centerList{
		config: c, host: h, logger: logger, failureLog: rate.Sometimes{Interval: time.Minute},
		conns: map[string]centerConn{}, storedMembers: c.Centers, peerMembers: map[uint32][]string{},
		pacer: redialPacer{meanDelay: upkeepDelayFactor * tuning.GetFailureTimeout(c.Deployment.Timing)},
	}
	if err := l.setMembers(c.Centers); err != nil {
		l.Close()
		return nil, fmt.Errorf("centers: %w", err)
	}
	if err := l.loadMembers(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the stored center nodes, so the configured ones are used", "error", err)
	}
	return l, nil
}

func (l *centerList) getPath() string { return filepath.Join(l.config.DataDirectory, centersName) }

func (l *centerList) loadMembers() error {
	var file centersFile
	if err := yamlfile.Read(l.getPath(), &file); err != nil {
		return err
	}
	if err := yamlfile.CheckVersion(file.FormatVersion, centersFormatVersion); err != nil {
		return err
	}
	l.history, l.storedHistory = file.History, file.History
	l.standby, l.storedStandby = file.Standby, file.Standby
	if slices.Equal(file.Configured, l.config.Centers) && len(file.Members) > 0 {
		l.storedMembers = file.Members
	}
	return l.setMembers(l.storedMembers)
}

// setMembers keeps the preferred node if that remains a member. The caller holds the mutex.
func (l *centerList) setMembers(members []string) error {
	addresses := slices.Concat(members, l.listFallbacks())
	for _, address := range addresses {
		if l.conns[address].ClientConn == nil {
			conn, traffic, err := transport.DialObservedBackhaul(l.host, l.config.TLS, address,
				pki.Identity{Role: pki.RoleCenter, Node: pki.AnyNode}, l.pacer.awaitRedial)
			if err != nil {
				return fmt.Errorf("%q: %w", address, err)
			}
			l.conns[address] = centerConn{conn, address, traffic, new(atomic.Int64)}
		}
	}
	order, preferredIndex := orderMembers(members, l.config.Node), 0
	if len(l.order) > 0 {
		preferredIndex = max(slices.Index(order, l.order[l.preferredIndex]), 0)
	}
	l.members, l.order, l.preferredIndex = members, order, preferredIndex
	maps.DeleteFunc(l.conns, func(address string, conn centerConn) bool {
		isUnused := !slices.Contains(addresses, address)
		if isUnused {
			_ = conn.Close()
		}
		return isUnused
	})
	return nil
}

// orderMembers spreads the fog nodes evenly over members, and those of a failed member over the others.
func orderMembers(members []string, node uint32) []string {
	count := uint32(len(members))
	first := node % count
	others := slices.Concat(members[first+1:], members[:first])
	offset := node / count % max(count-1, 1)
	return slices.Concat(members[first:first+1], others[offset:], others[:offset])
}

// updateAddresses follows the members and standby addresses that the node at source has listed. If members does not
// include source, this fog node reaches the center under other addresses than the center's own. It then keeps its
// list, or adopts the standby addresses if source is one of them.
func (l *centerList) updateAddresses(source string, members, standby []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case slices.Contains(members, source):
		l.listedMembers.Store(members)
	case slices.Contains(l.standby, source) && !slices.Contains(l.members, source):
		members = l.standby
	default:
		members = l.members
	}
	if slices.Equal(members, l.members) && slices.Equal(members, l.storedMembers) &&
		slices.Equal(standby, l.standby) && slices.Equal(standby, l.storedStandby) {
		return
	}
	if !slices.Equal(members, l.members) {
		l.logger.Info("the center's nodes have changed", "addresses", members)
	}
	previousStandby := l.standby
	l.standby = standby
	if err := l.setMembers(members); err != nil {
		l.standby = previousStandby
		l.failureLog.Do(func() { l.logger.Error("cannot use the center's nodes", "error", err) })
		return
	}
	l.storeFile()
}

// storeFile logs a failure, and the next response repeats it. The caller holds the mutex.
func (l *centerList) storeFile() {
	file := centersFile{centersFormatVersion, l.config.Centers, l.members, l.history, l.standby}
	if err := atomicfile.Write(l.getPath(), yamlfile.Encode(file), 0o600); err != nil {
		l.failureLog.Do(func() { l.logger.Error("cannot store the center's nodes", "error", err) })
		return
	}
	l.storedMembers, l.storedHistory, l.storedStandby = l.members, l.history, l.standby
}

func (l *centerList) getHistory() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.history
}

// updateHistory follows the center that has accepted a request. It reports false if a later
// history has become known since the request, so that the response may be of a superseded center.
func (l *centerList) updateHistory(requestHistory, responseHistory uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if max(requestHistory, responseHistory) < l.history {
		return false
	}
	if l.history = responseHistory; l.history != l.storedHistory {
		l.storeFile()
	}
	return true
}

func (l *centerList) getListedMembers() []string {
	members, _ := l.listedMembers.Load().([]string)
	return members
}

// setPeerMembers adds fallbacks. The peer needs no trust, because TLS authenticates each center node.
func (l *centerList) setPeerMembers(peer uint32, members []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.peerMembers[peer] = members[:min(len(members), maxPeerAddressCount)]
	if err := l.setMembers(l.members); err != nil {
		delete(l.peerMembers, peer)
		l.failureLog.Do(func() { l.logger.Error("cannot use the center nodes of a peer", "peer", peer, "error", err) })
	}
}

// listFallbacks returns the configured addresses, those of the peers, and the standby ones. The caller holds the mutex.
func (l *centerList) listFallbacks() []string {
	addresses := slices.Clone(l.config.Centers)
	for _, members := range l.peerMembers {
		addresses = append(addresses, members...)
	}
	return append(addresses, l.standby...)
}

// listInOrder returns the members from the preferred one on, and then the fallbacks.
func (l *centerList) listInOrder() (conns []centerConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := l.preferredIndex
	for _, address := range slices.Concat(l.order[index:], l.order[:index], l.listFallbacks()) {
		if conn := l.conns[address]; !slices.Contains(conns, conn) {
			conns = append(conns, conn)
		}
	}
	return conns
}

// recordFailure prefers the next member, if the node at address is the preferred one.
func (l *centerList) recordFailure(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.order[l.preferredIndex] == address {
		l.hasFirstStopped = l.hasFirstStopped && l.preferredIndex != 0
		l.preferredIndex, l.returnAt = (l.preferredIndex+1)%len(l.order), time.Now().Add(returnDelay)
	}
}

// findReturn returns the first member once in each returnDelay, while another is preferred. Without a return,
// a restart of each center node in turn would leave every fog node on one of them.
func (l *centerList) findReturn() (conn centerConn, isDue bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.preferredIndex == 0 || time.Now().Before(l.returnAt) {
		return conn, false
	}
	l.returnAt = time.Now().Add(returnDelay)
	return l.conns[l.order[0]], true
}

// recordReturn prefers the first member, if that is the node at address.
func (l *centerList) recordReturn(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.order[0] == address {
		l.preferredIndex = 0
	}
}

// ConnectAll starts the connections that a fog node has after a failover through every center node.
func (l *centerList) ConnectAll() {
	for _, conn := range l.listInOrder() {
		conn.Connect()
	}
}

// Close closes every connection.
func (l *centerList) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed = true; l.upkeep != nil {
		l.upkeep.Stop()
	}
	for _, conn := range l.conns {
		_ = conn.Close()
	}
}
