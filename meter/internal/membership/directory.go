// Package membership owns the neighborhoods and epochs that a meter has accepted, and answers which epoch covers an
// interval. Packages routes and install decide what is accepted, and package retention what is erased.
package membership

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
	"fogsum.example/fogsum/meter/internal/verifier"
)

// successorRootID is the ID of the KindRoot record that pins the root's successor.
const successorRootID = 1

// Directory is the list of the meter's neighborhoods.
type Directory struct {
	*device.Device
	Verifier verifier.Verifier
	// Neighborhoods has more than one element only around a move.
	Neighborhoods []*Neighborhood
	// minCertificateRank is the rank of the latest roster that enrolled the meter without an end. Certificates of
	// a lower rank are revoked in every neighborhood.
	minCertificateRank uint32
	// reportedInterval is that of the last reading, or the last closed one if that is later. See FindCurrent.
	reportedInterval uint32
	// reachableMode is the mode of a route without a NAT.
	reachableMode LinkMode
}

// New returns an empty directory.
func New(dev *device.Device, rosterVerifier verifier.Verifier, hasTopology bool) *Directory {
	d := &Directory{Device: dev, Verifier: rosterVerifier}
	if hasTopology {
		d.reachableMode = Relayed
	}
	return d
}

// Load reads the stored routes and epochs.
func (d *Directory) Load() error {
	for _, id := range d.Store.ListIDs(state.KindRoute) {
		route, err := d.Verifier.ParseRoute(d.Store.Get(state.KindRoute, id))
		if err != nil {
			return fmt.Errorf("stored route: %w", err)
		}
		if _, err := d.AddNeighborhood(route); err != nil {
			return err
		}
	}
	for _, id := range d.Store.ListIDs(state.KindHeader) {
		if err := d.loadEpoch(id); err != nil {
			return fmt.Errorf("stored roster: %w", err)
		}
	}
	for _, n := range d.Neighborhoods {
		if err := d.Store.LoadIntegers(state.KindCertificateSerial, n.GetID()+1, new(uint32)); err != nil {
			return err
		}
	}
	return d.Store.LoadIntegers(state.KindCertificateSerial, 0, &d.minCertificateRank)
}

// AddNeighborhood adds the neighborhood of route, with what the storage still has of it. The caller stores route.
func (d *Directory) AddNeighborhood(route *verifier.Route) (*Neighborhood, error) {
	n := &Neighborhood{}
	d.SetRoute(n, route)
	var generation, rosterVersion uint32
	if err := cmp.Or(d.Store.LoadIntegers(state.KindContact, n.GetID(), new(uint32), &generation),
		d.Store.LoadIntegers(state.KindRosterVersion, n.GetID(), &rosterVersion),
		d.Store.LoadIntegers(state.KindConfirmation, n.GetID(), &n.ConfirmedThrough),
		d.Store.LoadIntegers(state.KindServedFrom, n.GetID(), &n.servedFrom)); err != nil {
		return nil, err
	}
	n.Generation, n.RosterVersion = uint8(generation), uint16(rosterVersion)
	d.Neighborhoods = append(d.Neighborhoods, n)
	return n, nil
}

// SetRoute replaces the route of n, selects its link mode, and forgets what refers to the former replicas.
func (d *Directory) SetRoute(n *Neighborhood, route *verifier.Route) {
	n.Route, n.linkKeys, n.relayKey = route, make([]keys.Symmetric, len(route.Replicas)), nil
	n.Mode, n.preferred, n.hasStatedLeader = d.reachableMode, 0, false
	if route.Link.HasNAT {
		n.Mode = NAT
	}
}

// RemoveNeighborhood removes n, and returns the deletions for the caller to commit. The KindRosterVersion record
// stays, so that a fog node cannot replay an older roster after the meter's return.
func (d *Directory) RemoveNeighborhood(n *Neighborhood) []state.Entry {
	n.isRemoved = true
	d.Neighborhoods = slices.DeleteFunc(d.Neighborhoods, func(other *Neighborhood) bool { return other == n })
	return []state.Entry{
		state.KindRoute.MakeDeletion(n.GetID()), state.KindContact.MakeDeletion(n.GetID()),
		state.KindConfirmation.MakeDeletion(n.GetID()), state.KindServedFrom.MakeDeletion(n.GetID()),
		state.KindRendezvous.MakeDeletion(n.GetID()),
	}
}

// FindNeighborhood returns nil if the meter has no route to the neighborhood with number.
func (d *Directory) FindNeighborhood(number uint32) *Neighborhood {
	for _, n := range d.Neighborhoods {
		if n.Route.Neighborhood == number {
			return n
		}
	}
	return nil
}

// ObserveReading notes that the meter reports interval.
func (d *Directory) ObserveReading(interval uint32) {
	d.reportedInterval = max(d.reportedInterval, interval)
}

// ObserveTime keeps the interval that selects the current neighborhood within one of the wall clock.
func (d *Directory) ObserveTime(now step.Time) {
	openInterval := d.GetOpenInterval(now)
	d.reportedInterval = min(max(d.reportedInterval, openInterval-1), openInterval)
}

// FindCurrent returns the neighborhood to which the meter now reports, or nil if it has none.
func (d *Directory) FindCurrent() (current *Neighborhood) {
	if len(d.Neighborhoods) > 1 {
		if e := d.FindEpoch(d.reportedInterval); e != nil {
			return e.Neighborhood
		}
	}
	for index, n := range d.Neighborhoods {
		if index == 0 || n.HasOpenEnrollment() {
			current = n
		}
	}
	return current
}

// GetMode returns the link mode of the current neighborhood.
func (d *Directory) GetMode() LinkMode {
	if n := d.FindCurrent(); n != nil {
		return n.Mode
	}
	return d.reachableMode
}

// GetLinkKey returns the key of the datagrams between the meter and a replica of n.
func (d *Directory) GetLinkKey(n *Neighborhood, replica int) *keys.Symmetric {
	key := &n.linkKeys[replica]
	if *key == (keys.Symmetric{}) {
		*key = d.DeriveLinkKey(n.Route.Replicas[replica].Key)
	}
	return key
}

// DeriveLinkKey returns the key of the datagrams between the meter and the fog node with fogKey, which is valid.
func (d *Directory) DeriveLinkKey(fogKey keys.Public) keys.Symmetric {
	secret, err := d.Key.Agree(fogKey)
	if err != nil {
		panic(fmt.Sprintf("meter: a validated fog key is invalid: %v", err))
	}
	return wire.DeriveLinkKey(secret, d.Deployment.ID, d.PublicKey, fogKey)
}

// GetRelayKey returns the key of the meter's relayed reports, or nil if the route of n has no mesh key.
func (d *Directory) GetRelayKey(n *Neighborhood) *keys.Symmetric {
	if n.relayKey == nil {
		if secret, err := d.Key.Agree(n.Route.MeshKey); err == nil {
			n.relayKey = new(wire.DeriveRelayKey(secret, d.Deployment.ID, d.PublicKey, n.Route.MeshKey))
		}
	}
	return n.relayKey
}

// StoreConfirmation defers a record of the part of n.ConfirmedThrough that a final ack of interval proves. The rest
// may come from a clock that was ahead, and that is corrected while the meter is off.
func (d *Directory) StoreConfirmation(n *Neighborhood, interval uint32) {
	d.Store.Defer(state.KindConfirmation.MakeIntegerRecord(n.GetID(), min(n.ConfirmedThrough, interval+2)))
}

// StoreServedFrom sets the result of n.GetServedFrom. Nothing else ends a dropped epoch whose end the meter has never
// seen.
func (d *Directory) StoreServedFrom(n *Neighborhood, interval uint32) error {
	if interval == n.servedFrom {
		return nil
	}
	n.servedFrom = interval
	return d.Store.Commit(state.KindServedFrom.MakeIntegerRecord(n.GetID(), interval))
}

// GetMinCertificateRank returns the rank below which certificates are revoked in every neighborhood.
func (d *Directory) GetMinCertificateRank() uint32 { return d.minCertificateRank }

// GetCertificateRank returns the highest rank among the accepted rosters of n.
func (d *Directory) GetCertificateRank(n *Neighborhood) uint32 {
	rank := d.minCertificateRank
	_ = d.Store.LoadIntegers(state.KindCertificateSerial, n.GetID()+1, &rank) // Load has checked its size.
	return rank
}

// MakeVersionRecords returns the records of n.RosterVersion, and of the next result of GetCertificateRank.
func (n *Neighborhood) MakeVersionRecords(certificateRank uint32) []state.Entry {
	return []state.Entry{
		state.KindRosterVersion.MakeIntegerRecord(n.GetID(), uint32(n.RosterVersion)),
		state.KindCertificateSerial.MakeIntegerRecord(n.GetID()+1, certificateRank),
	}
}

// RevokeEarlierCertificates revokes the ranks below that of header in every neighborhood, and returns the records.
func (d *Directory) RevokeEarlierCertificates(header *verifier.Header) []state.Entry {
	d.minCertificateRank = header.CertificateRank
	records := []state.Entry{state.KindCertificateSerial.MakeIntegerRecord(0, d.minCertificateRank)}
	if header.SuccessorID != (trust.RootID{}) {
		records = append(records, state.KindRoot.MakeRecord(successorRootID, header.SuccessorID[:]))
	}
	return records
}

// GetPinnedSuccessor returns the ID of the root that has replaced the deployment's, or nil.
func (d *Directory) GetPinnedSuccessor() []byte {
	first := d.Deployment.Root.ComputeID()
	if pinned := d.Store.Get(state.KindRoot, 0); !bytes.Equal(pinned, first[:]) {
		return pinned
	}
	return d.Store.Get(state.KindRoot, successorRootID)
}

// IterateEpochs yields the epochs of all neighborhoods.
func (d *Directory) IterateEpochs(yield func(*Epoch) bool) {
	for _, n := range d.Neighborhoods {
		for _, e := range n.Epochs {
			if !yield(e) {
				return
			}
		}
	}
}

// FindEpoch returns the epoch that covers interval, or nil. If the meter has not yet learned of its removal from one
// neighborhood, the later enrollment wins.
func (d *Directory) FindEpoch(interval uint32) (found *Epoch) {
	for e := range d.IterateEpochs {
		if e.CoversInterval(interval) && (found == nil || e.From > found.From) {
			found = e
		}
	}
	return found
}

// FindConfirmedEpoch returns the epoch under which the reading of interval may be encrypted now, or nil.
func (d *Directory) FindConfirmedEpoch(interval uint32) *Epoch {
	if e := d.FindEpoch(interval); e != nil && e.IsConfirmed(interval) {
		return e
	}
	return nil
}

// FindEpochByID returns nil if no epoch has the record ID id.
func (d *Directory) FindEpochByID(id uint64) *Epoch {
	for e := range d.IterateEpochs {
		if e.GetID() == id {
			return e
		}
	}
	return nil
}

// CountEnrolledEpochs returns the number of epochs in which the meter has a slot.
func (d *Directory) CountEnrolledEpochs() (count int) {
	for e := range d.IterateEpochs {
		if e.HasSlot() {
			count++
		}
	}
	return count
}

// FindLatestExpiry returns the highest expiry of any roster, or 0 before the first.
func (d *Directory) FindLatestExpiry() (expiry uint32) {
	for e := range d.IterateEpochs {
		expiry = max(expiry, e.Header.ExpiryInterval)
	}
	return expiry
}

// HasOpenEnrollment reports whether any neighborhood enrolls the meter without an end.
func (d *Directory) HasOpenEnrollment() bool {
	return slices.ContainsFunc(d.Neighborhoods, (*Neighborhood).HasOpenEnrollment)
}

// IsBeforeEnrollment reports whether a known enrollment starts after interval.
func (d *Directory) IsBeforeEnrollment(interval uint32) bool {
	for e := range d.IterateEpochs {
		// servedFrom is unsigned, so it must not end an open enrollment.
		from := max(e.From, min(e.Neighborhood.servedFrom, noEnd-1))
		if e.HasSlot() && interval < from && from < e.GetEnd() {
			return true
		}
	}
	return false
}

// CheckInvariants compares the neighborhoods and epochs with their records.
func (d *Directory) CheckInvariants() error {
	for _, n := range d.Neighborhoods {
		if d.FindNeighborhood(n.Route.Neighborhood) != n ||
			!bytes.Equal(d.Store.Get(state.KindRoute, n.GetID()), n.Route.Encoded) {
			return fmt.Errorf("neighborhood %d is listed twice, or differs from its stored route", n.GetID())
		}
		for index, e := range n.Epochs {
			if index > 0 && n.Epochs[index-1].Header.Epoch >= e.Header.Epoch {
				return fmt.Errorf("epoch %d of neighborhood %d is out of order", e.Header.Epoch, n.GetID())
			}
			if err := d.checkEpoch(e); err != nil {
				return fmt.Errorf("epoch %d of neighborhood %d: %w", e.Header.Epoch, n.GetID(), err)
			}
		}
	}
	return nil
}

func (d *Directory) checkEpoch(e *Epoch) error {
	isStored := func(kind state.Kind) bool { return d.Store.Get(kind, e.GetID()) != nil }
	switch {
	case !bytes.Equal(d.Store.Get(state.KindHeader, e.GetID()), e.Header.Encoded):
		return errors.New("its header differs from the stored one")
	case e.HasSlot() != (e.Peers != nil) || e.HasSlot() != isStored(state.KindMeterSecret):
		return fmt.Errorf("it has slot %d, which its peers or its meter secret contradict", e.Slot)
	case e.IsHolder() != isStored(state.KindHolderSecret):
		return fmt.Errorf("IsHolder is %t, which its holder secret contradicts", e.IsHolder())
	}
	return nil
}
