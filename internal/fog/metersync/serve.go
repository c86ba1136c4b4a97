// Package metersync answers the meters' requests for rosters, routes and the time, and sends the notices that make
// meters ask. Every replica can answer. The leader's replies and notices wait for the congestion window. It does no
// I/O.
package metersync

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Sender sends a reply to a sync request.
type Sender func(header wire.Header, body []byte)

// Serve passes the reply to the sync request u to send, now or after a call to the center.
func Serve(u gateway.Uplink, send Sender) gateway.Disposition {
	n := u.Neighborhood
	key, config := u.GetKey(), n.Config
	e, slot := config.FindMeter(key)
	if e == nil {
		return gateway.UnknownMeter
	}
	send = storeCapabilities(u, send)
	if rostersync.GetUploadedKey(u.Body) != nil {
		uploadEpochKey(u, send)
		return gateway.Accepted
	}
	if needsLookup(n, key, u.Body) {
		u.Body = slices.Clone(u.Body)
		n.Request(centerclient.Key{Kind: centerclient.LocateMeter, Subject: uint32(slot)}, func() *rpc.Operation {
			return &rpc.Operation{Kind: &rpc.Operation_LocateMeter{LocateMeter: &rpc.LocateMeter{MeterKey: key[:]}}}
		}, func(result *rpc.Result) {
			config.LocatedUntil[key] = n.Host.Timer.Now + n.Mesh.Timing.Interval/2
			config.SyncServer.SetForward(key, result.Route)
			Serve(u, send)
		})
		return gateway.Unavailable
	}
	reply, err := respondToSync(n, key, u.Header, u.Body)
	if err != nil {
		return gateway.Malformed
	}
	u.Header.Type = wire.TypeSyncReply
	send(u.Header, reply)
	return gateway.Accepted
}

// AnswerProbe passes a route notice under each of the center's keys to send, as a node that is no replica does.
// The meter cannot fetch the roster with the latest key before it has the route.
func AnswerProbe(u gateway.Uplink, send Sender) gateway.Disposition {
	notices := u.Neighborhood.Config.SyncServer.ListRouteNotices(0)
	if len(notices) == 0 {
		return Serve(u, send) // A download of the first route with the nonce 0 has the form of a probe.
	}
	u.Header.Type = wire.TypeSyncReply
	for _, notice := range notices {
		send(u.Header, notice)
	}
	return gateway.Accepted
}

// needsLookup reports whether the reply to body must wait until the center has said where else the meter is enrolled.
func needsLookup(n *replica.Neighborhood, key keys.Public, body []byte) bool {
	expiry, isLocated := n.Config.LocatedUntil[key]
	isManifest := rostersync.IsManifestRequest(body)
	if n.Host.Center.IsUnreachable() {
		// A manifest that lacks a forward route would make the meter drop readings. No other reply can.
		return !isLocated && isManifest && n.CanConfirmRoster() && mayBeEnrolledElsewhere(n, key)
	}
	return (!isLocated || isManifest && n.Host.Timer.Now >= expiry) && mayBeEnrolledElsewhere(n, key)
}

// mayBeEnrolledElsewhere reports whether the meter with key lacks an enrollment for any interval of the epochs of n,
// or may keep readings from the time of an epoch that the center has dropped.
func mayBeEnrolledElsewhere(n *replica.Neighborhood, key keys.Public) bool {
	first, openInterval := n.Config.Epochs[0].Roster, n.Mesh.Timing.IntervalAt(n.Host.Center.GetTime())
	if first.Epoch > 1 && openInterval < first.FirstInterval+n.Mesh.Timing.CountRetainedIntervals() {
		return true
	}
	return slices.ContainsFunc(n.Config.Epochs, func(e *rostercache.Epoch) bool {
		slot := e.FindSlot(key)
		return slot < 0 || e.Roster.Members[slot].Until != 0 || e.Roster.Members[slot].From > e.Roster.FirstInterval
	})
}

// respondToSync withholds a manifest that may be outdated, so that the meter asks the next replica.
func respondToSync(n *replica.Neighborhood, key keys.Public, header wire.Header, body []byte) ([]byte, error) {
	if rostersync.IsManifestRequest(body) && !n.CanConfirmRoster() {
		return rostersync.MakeEmptyReply(body), nil
	}
	if rostersync.IsTimeRequest(body) {
		return makeTimeReply(n, body), nil
	}
	if stated, _ := header.GetCapabilities(); stated&(wire.CapabilitySubtotals|wire.CapabilityReactive) == 0 {
		return n.Config.SyncServer.RespondWithoutExtendedFormat(key, body)
	}
	return n.Config.SyncServer.Respond(key, body)
}

// makeTimeReply adds the meters' time if its sample is complete and recent. While the first samples of a new leader
// contradict the center's time, the reply is empty, so that the meter asks again.
func makeTimeReply(n *replica.Neighborhood, body []byte) []byte {
	now := n.Host.Timer.Now
	times := rostersync.Times{Center: n.Host.Center.GetOrigin().Add(now)}
	if term := n.Mesh.GetTerm(); term != nil {
		clock := term.MeterClock
		switch median, found := clock.GetTime(now); {
		case clock.HasAllSamplesSince(now - n.Mesh.Timing.Interval):
			times.Meters = median
		case found && !clock.HasAllSamples() && now < term.StartedAt+n.Mesh.Timing.Deadline &&
			median.Sub(times.Center).Abs() > n.Mesh.GetClockTolerance():
			return rostersync.MakeEmptyReply(body)
		}
	}
	return rostersync.MakeTimeReply(body, times)
}

// uploadEpochKey passes the key in the sync request u to the center, and the result to send.
// The meter repeats its request until then, so the fog stores nothing.
func uploadEpochKey(u gateway.Uplink, send Sender) {
	n := u.Neighborhood
	key, body := u.GetKey(), slices.Clone(u.Body)
	n.Request(centerclient.Key{Kind: centerclient.StoreEpochKey, Subject: uint32(u.Slot)}, func() *rpc.Operation {
		upload := &rpc.StoreEpochKey{MeterKey: key[:], SignedKey: rostersync.GetUploadedKey(body)}
		return &rpc.Operation{Kind: &rpc.Operation_StoreEpochKey{StoreEpochKey: upload}}
	}, func(result *rpc.Result) {
		u.Header.Type = wire.TypeSyncReply
		send(u.Header, n.Config.SyncServer.RespondToUpload(key, body, result.Code == rpc.Code_CODE_OK))
	})
}

// storeCapabilities passes the capabilities in a sync request to the center, if they are new. It returns send with
// the header's flags added. No reply waits for the center, because the meter syncs again until it has a confirmation.
func storeCapabilities(u gateway.Uplink, send Sender) Sender {
	n := u.Neighborhood
	stated, _ := u.Header.GetCapabilities()
	key := u.GetKey()
	// Firmware that states nothing cannot install a roster of that format, and so uploads no key. The planner must
	// distinguish it from a meter that has never been in contact.
	isLockedOut := stated == 0 && u.Epoch.Roster.Format == roster.ExtendedFormat
	if isLockedOut {
		stated = wire.CapabilityBase
	}
	// A key upload that is still to come needs a log entry anyway, which the capabilities then share.
	awaitsUpload := func() bool {
		return !isLockedOut && rostersync.GetUploadedKey(u.Body) == nil &&
			n.Config.SyncServer.FindNextKeyEpoch(key) != 0
	}
	if stated != u.Epoch.GetCapabilities(u.Slot) && n.Host.Center.GetClusterVersion() >= clusterversion.V5 &&
		!awaitsUpload() {
		operationKey := centerclient.Key{Kind: centerclient.StoreCapabilities, Subject: uint32(u.Slot)}
		n.Request(operationKey, func() *rpc.Operation {
			request := &rpc.StoreCapabilities{MeterKey: key[:], Capabilities: uint32(stated)}
			return &rpc.Operation{Kind: &rpc.Operation_StoreCapabilities{StoreCapabilities: request}}
		}, func(result *rpc.Result) {
			for _, e := range n.Config.Epochs {
				if slot := e.FindSlot(key); slot >= 0 && result.Code == rpc.Code_CODE_OK {
					e.SetCapabilities(slot, stated)
				}
			}
		})
	}
	return func(header wire.Header, body []byte) {
		if e, slot := n.Config.FindMeter(key); e != nil && e.GetCapabilities(slot) == stated {
			header = header.ConfirmCapabilities()
		}
		if len(n.Config.SyncServer.RendezvousNodes) > 0 {
			header = header.AnnounceRendezvousNodes()
		}
		send(header, body)
	}
}
