package fog

// Center nodes are replaced while a fog node runs, so it follows the members that the responses list.

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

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
)

// centersFile holds the center's members for the next start.
type centersFile struct {
	FormatVersion int `yaml:"format_version"`
	// Configured is the value of centers at the time. A new value, as after a restore, replaces Members.
	Configured []string `yaml:"configured"`
	Members    []string `yaml:"members"`
}

type centerConn struct {
	*grpc.ClientConn
	address string
}

// centerList holds the connections to the center nodes. It is safe for concurrent use.
type centerList struct {
	config     *config.Fog
	host       host.Host
	logger     *slog.Logger
	failureLog rate.Sometimes

	mutex sync.Mutex
	// conns has the members and the configured addresses.
	conns                  map[string]*grpc.ClientConn
	members, storedMembers []string
	// preferredIndex locates in members the node that is asked first.
	preferredIndex int
}

func newCenterList(c *config.Fog, h host.Host, logger *slog.Logger) (*centerList, error) {
	l := &centerList{
		config: c, host: h, logger: logger, failureLog: rate.Sometimes{Interval: time.Minute},
		conns: map[string]*grpc.ClientConn{}, storedMembers: c.Centers,
	}
	if err := l.setMembers(c.Centers); err != nil {
		l.close()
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
	err := yamlfile.CheckVersion(file.FormatVersion, centersFormatVersion)
	if err != nil || !slices.Equal(file.Configured, l.config.Centers) || len(file.Members) == 0 {
		return err
	}
	l.storedMembers = file.Members
	return l.setMembers(file.Members)
}

// setMembers keeps the preferred node if that remains a member. The caller holds the mutex.
func (l *centerList) setMembers(members []string) error {
	for _, address := range members {
		if l.conns[address] == nil {
			conn, err := transport.DialBackhaul(l.host, l.config.TLS, address,
				pki.Identity{Role: pki.RoleCenter, Node: pki.AnyNode})
			if err != nil {
				return fmt.Errorf("%q: %w", address, err)
			}
			l.conns[address] = conn
		}
	}
	preferredIndex := int(l.config.Node % uint32(len(members)))
	if len(l.members) > 0 && slices.Contains(members, l.members[l.preferredIndex]) {
		preferredIndex = slices.Index(members, l.members[l.preferredIndex])
	}
	l.members, l.preferredIndex = members, preferredIndex
	maps.DeleteFunc(l.conns, func(address string, conn *grpc.ClientConn) bool {
		isUnused := !slices.Contains(members, address) && !slices.Contains(l.config.Centers, address)
		if isUnused {
			_ = conn.Close()
		}
		return isUnused
	})
	return nil
}

// updateMembers follows the members that the node at source has listed. If they do not include source,
// this fog node reaches the center under other addresses than the center's own, and keeps its list.
func (l *centerList) updateMembers(source string, members []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(members, source) || slices.Equal(members, l.members) && slices.Equal(members, l.storedMembers) {
		return
	}
	if !slices.Equal(members, l.members) {
		l.logger.Info("the center's nodes have changed", "addresses", members)
	}
	err := l.setMembers(members)
	if err == nil {
		file := centersFile{centersFormatVersion, l.config.Centers, members}
		err = atomicfile.Write(l.getPath(), yamlfile.Encode(file), 0o600)
	}
	if err != nil {
		l.failureLog.Do(func() { l.logger.Error("cannot store the center's nodes", "error", err) })
		return
	}
	l.storedMembers = members
}

// listInOrder returns the members from the preferred one on, and then the other configured addresses.
func (l *centerList) listInOrder() (conns []centerConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(l.config.Centers), func(address string) bool {
		return slices.Contains(l.members, address)
	})
	for _, address := range slices.Concat(l.members[l.preferredIndex:], l.members[:l.preferredIndex], others) {
		conns = append(conns, centerConn{l.conns[address], address})
	}
	return conns
}

// recordFailure prefers the next member, if the node at address is the preferred one.
func (l *centerList) recordFailure(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.members[l.preferredIndex] == address {
		l.preferredIndex = (l.preferredIndex + 1) % len(l.members)
	}
}

func (l *centerList) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, conn := range l.conns {
		_ = conn.Close()
	}
}
