package sim

// A state directory is a copy of every node's disk and every meter's storage,
// taken after key setup. Each run from it rolls the meters back and reuses their
// masks, which is harmless only because the readings are simulated.

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/sim/fleet"
	"fogsum.example/fogsum/internal/sim/launcher"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

const (
	stateName          = "state.json"
	stateFormatVersion = 2
)

type savedState struct {
	FormatVersion int
	// Fingerprint covers what the fleet depends on, and no faults or readings.
	Fingerprint   string
	Plan          plan
	SimulatedTime time.Time
	Incarnations  []uint64
	// MeterPorts must not change, because fog nodes have stored the meters' addresses.
	MeterPorts []uint16
}

type savedNeighborhood struct {
	Roster []byte
	Meters []fleet.SavedMeter
}

func (r *run) computeFleetFingerprint() (string, error) {
	s := r.Scenario
	var collectorSizes []int // they decide which socket a meter uses
	if s.Radio.Multihop != nil {
		collectorSizes = s.Radio.DivideMeters(s.CountMeters())
	}
	return computeFingerprint(s.ListNeighborhoods(), s.CountFogProcesses(), s.CenterNodes, s.Timing, s.Readings.File,
		r.schemeID.String(), collectorSizes)
}

// createState runs key setup, stops everything and writes the state directory.
func (r *run) createState(ctx context.Context) error {
	return atomicfile.CreateDirectory(r.StateDirectory, func(directory string) (err error) {
		if err := r.setUp(ctx); err != nil {
			return err
		}
		state := savedState{FormatVersion: stateFormatVersion, Plan: r.plan, MeterPorts: r.fleet.ListPorts()}
		if state.Incarnations, err = r.operator.listIncarnations(ctx); err != nil {
			return err
		}
		if state.Fingerprint, err = r.computeFleetFingerprint(); err != nil {
			return err
		}
		r.printProgress("key setup took %.1f s and %d bytes on the radio; saving the fleet in %s",
			r.setupDuration.Seconds(), r.fleet.MeasureUsage().SetupBytes, r.StateDirectory)
		r.fleet.Close()
		r.launcher.Close(shutdownGracePeriod)
		state.SimulatedTime = time.Now().Add(r.plan.SetupClockOffset)
		return errors.Join(
			launcher.CopyDirectory(filepath.Join(directory, clusterName), r.cluster.Path),
			r.forEachNeighborhood(ctx, func(_ int, n *scenario.Neighborhood) error {
				return r.saveMeters(directory, n)
			}),
			record.WriteJSON(directory, stateName, state))
	})
}

func (r *run) saveMeters(directory string, n *scenario.Neighborhood) (err error) {
	var saved savedNeighborhood
	if saved.Roster, err = r.operator.rosters[n.Number].MarshalBinary(); err != nil {
		return err
	}
	if saved.Meters, err = r.fleet.SaveMeters(n.Number); err != nil {
		return err
	}
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(saved); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, n.ID+".gob"), buffer.Bytes(), 0o600)
}

func (r *run) loadState() (*savedState, error) {
	var state savedState
	if err := record.ReadJSON(r.StateDirectory, stateName, &state); err != nil {
		return nil, err
	}
	if state.FormatVersion != stateFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d: use another --state directory",
			r.StateDirectory, state.FormatVersion, stateFormatVersion)
	}
	fingerprint, err := r.computeFleetFingerprint()
	if err == nil && fingerprint != state.Fingerprint {
		err = fmt.Errorf("%s holds a fleet with other neighborhoods, nodes, timing or scheme: use another "+
			"--state directory", r.StateDirectory)
	}
	return &state, err
}

// restorePlan reserves the saved ports, because the signed routes contain them.
func (r *run) restorePlan() error {
	r.plan = r.saved.Plan
	r.plan.SetupClockOffset = time.Until(r.saved.SimulatedTime)
	if _, err := r.reserveLoopbackPorts(); err != nil {
		return fmt.Errorf("the ports of the fleet in %s are in use: %w", r.StateDirectory, err)
	}
	// Otherwise the kernel writes the copy back during the first burst, and stalls the nodes' fsyncs.
	defer syscall.Sync()
	return launcher.CopyDirectory(r.cluster.Path, filepath.Join(r.StateDirectory, clusterName))
}

func (r *run) restoreMeters(n *scenario.Neighborhood) (*roster.Roster, error) {
	file, err := os.Open(filepath.Join(r.StateDirectory, n.ID+".gob"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var saved savedNeighborhood
	if err := gob.NewDecoder(file).Decode(&saved); err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	if err := r.fleet.RestoreMeters(n.Number, saved.Meters); err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return roster.Parse(saved.Roster)
}
