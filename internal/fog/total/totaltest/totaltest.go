// Package totaltest builds totals without a node, a center or cryptography.
package totaltest

import (
	"encoding/binary"
	"errors"
	"log/slog"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// NewConfig returns the Neighborhood, Epoch, Timing and Quarantine of a total with meterCount meters, of which a tenth
// may be missing. A report is one byte, and the aggregate is their sum. A report of MalformedReport is refused.
func NewConfig(meterCount int, timing deployment.Timing) total.Config {
	host := &replica.Host{
		Timer: &wakeup.Timer{}, Delays: tuning.NewDelays(timing), Log: replication.NewLog(0, store.NewState()),
		Logger: slog.New(slog.DiscardHandler),
	}
	host.Center = centerclient.New(centerclient.Config{Timer: host.Timer})
	r := new(roster.Roster)
	r.Limits = roster.DefaultLimits()
	for range meterCount {
		r.Members = append(r.Members, roster.Member{EpochKey: keys.Public{1}})
	}
	return total.Config{
		Neighborhood: &replica.Neighborhood{Group: host.Log.NewGroup(0), Host: host, Logger: host.Logger},
		Epoch:        &rostercache.Epoch{Roster: r, Scheme: sumScheme{}}, Timing: timing, Quarantine: noQuarantine{},
	}
}

// MalformedReport is the only report that an aggregate refuses.
const MalformedReport = 0xff

// StoreReport stores a report as a merge does, without telling t.
func StoreReport(t *total.Total, slot int, report byte) {
	t.Neighborhood.StoreRecord(store.Record{TableKey: t.Epoch.GetReportKey(t.Interval), Slot: slot,
		Value: []byte{report}})
}

type sumScheme struct{ scheme.Epoch }

func (sumScheme) NewAggregator() scheme.Aggregator { return &sumAggregator{} }

type sumAggregator struct {
	scheme.Aggregator
	sum uint64
}

func (a *sumAggregator) Add(report, _ []byte) error {
	if report[0] == MalformedReport {
		return errors.New("malformed report")
	}
	a.sum += uint64(report[0])
	return nil
}

func (a *sumAggregator) Bytes() []byte { return binary.BigEndian.AppendUint64(nil, a.sum) }

// noQuarantine has no diagnosis. Its EnsureSession starts one that it then forgets.
type noQuarantine struct{ total.Quarantine }

func (noQuarantine) FindSession(*total.Total) *diagnosis.Session { return nil }

func (noQuarantine) IsCurrent(*total.Total) bool { return true }

func (noQuarantine) EnsureSession(t *total.Total) *diagnosis.Session {
	return diagnosis.NewSession(diagnosis.Config{SlotCount: len(t.Epoch.Roster.Members)}, &rpc.Diagnosis{})
}
