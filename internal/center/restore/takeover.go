package restore

// A restored center takes over every fog node and archive that reaches it, and the archive then stops the previous
// center for good. So a restore that is no drill asks the previous center's nodes whether they are in service. The
// restored node asks again at its first start, because the restore may have run on a machine that reaches none.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	previousCenterName          = "previous-center.yaml"
	previousCenterFormatVersion = 1
	// probeTimeout is the delay that a lost site adds to the restore, and again to the first start.
	probeTimeout = 3 * time.Second
)

// ErrInService means that the center which a restore would replace is still running.
var ErrInService = errors.New("the previous center is still in service")

// previousCenter is in the data directory of a restored node until its first start.
type previousCenter struct {
	FormatVersion int `yaml:"format_version"`
	// Memberships has the RPC addresses of the center as each input of the restore knows them.
	Memberships [][]string `yaml:"memberships"`
	// WasInService keeps a restart of the node from passing during a brief outage of that center.
	WasInService bool `yaml:"was_in_service,omitempty"`
}

// findPreviousCenter leaves any error of the source to the restore.
func (j job) findPreviousCenter(sourcePath string) previousCenter {
	p := previousCenter{FormatVersion: previousCenterFormatVersion}
	p.Memberships = append(p.Memberships, slices.Sorted(maps.Values(j.options.Previous.Peers)))
	if catalog, err := archive.ReadCatalog(sourcePath); err == nil {
		members, standby := catalog.GetAddresses()
		p.Memberships = append(p.Memberships, members, standby)
	} else if file, err := backup.Open(sourcePath); err == nil {
		defer file.Close()
		members, _ := consensus.ReadBackupAddresses(file.Snapshot)
		p.Memberships = append(p.Memberships, members)
	}
	return p
}

// checkStopped fails if a node of p has a leader, or if so many run that they can elect one. It asks none of ignored.
func (p previousCenter) checkStopped(ctx context.Context, h host.Host, files pki.Files, ignored []string) error {
	asked := slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.Memberships...))))
	states := fetchServiceStates(ctx, h, files,
		slices.DeleteFunc(asked, func(address string) bool { return slices.Contains(ignored, address) }))
	for _, addresses := range p.Memberships {
		running := slices.DeleteFunc(slices.Clone(addresses),
			func(address string) bool { return !states[address].GetMayServe() })
		if len(running) > len(addresses)/2 ||
			slices.ContainsFunc(running, func(address string) bool { return states[address].HasLeader }) {
			return fmt.Errorf("%w at %v", ErrInService, running)
		}
	}
	return ctx.Err()
}

// fetchServiceStates omits the addresses that do not answer.
func fetchServiceStates(
	ctx context.Context, h host.Host, files pki.Files, addresses []string,
) map[string]*rpc.ServiceState {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	states := map[string]*rpc.ServiceState{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, address := range addresses {
		group.Go(func() {
			connection, err := transport.Dial(h, files, address, pki.Identity{Role: pki.RoleCenter, Node: pki.AnyNode})
			if err != nil {
				return
			}
			defer connection.Close()
			response, err := rpcgrpc.NewClockClient(connection).ReadClocks(ctx, &rpc.ReadClocksRequest{})
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if states[address] = response.ServiceState; response.ServiceState == nil {
				states[address] = &rpc.ServiceState{MayServe: true}
			}
		})
	}
	group.Wait()
	return states
}

// store replaces the file in directory. Without any address, it only deletes that of an interrupted restore.
func (p previousCenter) store(directory string) error {
	path := filepath.Join(directory, previousCenterName)
	if len(p.Memberships) > 0 {
		return atomicfile.Write(path, yamlfile.Encode(p), 0o600)
	} else if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(directory)
}

// CheckFirstStart precedes each start of a center node. It fails for good if the node has restored data that it
// has never served, and the center that it would replace is in service.
func CheckFirstStart(ctx context.Context, c *config.Center, h host.Host) error {
	var p previousCenter
	if err := yamlfile.Read(filepath.Join(c.DataDirectory, previousCenterName), &p); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	} else if err := yamlfile.CheckVersion(p.FormatVersion, previousCenterFormatVersion); err != nil {
		return fmt.Errorf("%s: %w", previousCenterName, err)
	}
	err := ErrInService
	if !p.WasInService {
		err = p.checkStopped(ctx, h, c.TLS, slices.Collect(maps.Values(c.Peers))) // Those are the new center's.
	}
	if err == nil {
		return previousCenter{}.store(c.DataDirectory)
	} else if p.WasInService = errors.Is(err, ErrInService); !p.WasInService {
		return err
	}
	return errors.Join(fmt.Errorf("%w, or has been since this node's restore: empty %s, and repeat the restore with "+
		"--drill, or once that center is stopped", err, c.DataDirectory), p.store(c.DataDirectory))
}
