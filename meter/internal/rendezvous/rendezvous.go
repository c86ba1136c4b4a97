// Package rendezvous finds the route of a neighborhood whose replicas have all been replaced. While they answer, the
// meter stores a few other fog nodes. Once none has answered for two intervals, it asks those for the route.
//
// The reply is a route notice, which package rosterclient verifies. See journal/self-repair.md.
package rendezvous

import (
	"bytes"
	"encoding/binary"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/rosterclient"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

const (
	// silentIntervalCount is below the time after which the center replaces a fog node, and above most outages.
	silentIntervalCount = 2
	// spreadRoundCount times the link's round time is the period over which a mesh spreads its urgent downloads, or
	// one probe of each meter.
	spreadRoundCount = 6
	// slowSpread is the period over which a mesh spreads the downloads that are not urgent.
	slowSpread = 24 * time.Hour
	// maxDoublingCount bounds the backoff of an unanswered download.
	maxDoublingCount = 4
)

// Client downloads the rendezvous nodes of the current neighborhood, and probes them.
type Client struct {
	rosters *rosterclient.Client

	// isAnnounced means that the sender of the last sync reply has a list. A meter gets such a reply at least daily.
	isAnnounced bool
	// download is nil unless the stored list is outdated. version is that which its result gets.
	download      *rostersync.Download
	version       listVersion
	downloadTimer step.RetryTimer
	isUrgent      bool
	// probeTimer is zero unless the link has tried all replicas without a reply.
	probeTimer step.RetryTimer
}

// listVersion precedes the section in a record. A new route may have the listed nodes as replicas, and a new epoch
// renews a list whose nodes may have been removed.
type listVersion struct {
	Neighborhood, RouteVersion uint32
	Epoch                      uint16
}

func getListVersion(n *membership.Neighborhood) listVersion {
	return listVersion{n.Route.Neighborhood, n.Route.Version, n.GetLatestEpoch().Header.Epoch}
}

func (v listVersion) encode() []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(nil, v.RouteVersion), v.Epoch)
}

const encodedVersionSize = 6

// New returns a client without a download.
func New(rosters *rosterclient.Client) *Client { return &Client{rosters: rosters} }

// SendRequests sends the download request or the probe that is due.
func (c *Client) SendRequests(now step.Time, out *step.Output) {
	n := c.rosters.Directory.FindCurrent()
	if n != nil && c.rosters.Link.HasTriedAllReplicas() {
		c.sendProbe(now, n, out)
		return
	}
	if c.probeTimer = (step.RetryTimer{}); n == nil || !c.isAnnounced || !c.rosters.Link.IsMeasured() {
		return
	}
	if n.HasOpenEnrollment() && !c.rosters.GetSyncer(n).IsRunning() {
		c.requestList(now, n, out)
	}
}

// getSpread allows several probes in the interval or more for which a new leader waits.
func (c *Client) getSpread() time.Duration {
	return max(c.rosters.Deployment.Timing.Interval/4, spreadRoundCount*c.rosters.Link.GetSchedule().RoundTime)
}

// requestList downloads at once only the first list, and only on a link with capacity to spare. Otherwise the downloads
// would take the idle period from the syncs, for which totals wait.
func (c *Client) requestList(now step.Time, n *membership.Neighborhood, out *step.Output) {
	r := c.rosters
	if version := getListVersion(n); version != c.version {
		c.version, c.download = version, nil
		if stored := r.Store.Get(state.KindRendezvous, n.GetID()); !bytes.HasPrefix(stored, version.encode()) {
			c.scheduleDownload(now, stored == nil)
		}
	}
	if c.download != nil && c.isUrgent && r.Link.GetFallbackSpread()+r.Link.GetCongestedTime() > 0 {
		c.scheduleDownload(now, false)
	}
	if c.download == nil || !r.Link.ExpireOrArmIdle(now, &c.downloadTimer.Due, 0) {
		return
	}
	c.download.HandleTimeout()
	r.Link.Send(n, n.GetPreferred(), c.download.AppendRequest(r.StartRequest(n), r.PublicKey), out)
	c.downloadTimer.Due = now.Monotonic + r.Timers.DrawUpTo(c.getSpread()<<c.downloadTimer.AttemptCount)
	c.downloadTimer.AttemptCount = min(c.downloadTimer.AttemptCount+1, maxDoublingCount)
	r.Timers.ScheduleWakeup(c.downloadTimer.Due)
}

// scheduleDownload leaves the next intervals to the syncs of a new route, unless isUrgent.
func (c *Client) scheduleDownload(now step.Time, isUrgent bool) {
	r, timing := c.rosters, c.rosters.Deployment.Timing
	var random step.Timers // The other components' delays do not depend on whether a list is outdated.
	random.SeedJitter(binary.BigEndian.Uint64(r.PublicKey[:]), uint64(now.Monotonic))
	delay := random.DrawJitter(c.getSpread())
	if c.isUrgent = isUrgent; !isUrgent {
		delay = deployment.RouteDelayIntervals*timing.Interval + random.DrawJitter(timing.ScalePeriod(slowSpread))
	}
	c.download = rostersync.NewDownload(rostersync.SectionRendezvous, random.DrawNonce(), nil)
	c.downloadTimer = step.RetryTimer{Due: now.Monotonic + delay}
	r.Timers.ScheduleWakeup(c.downloadTimer.Due)
}

// ObserveReply follows every authentic sync reply.
func (c *Client) ObserveReply(header wire.Header) { c.isAnnounced = header.HasRendezvousNodes() }

// HandleReply handles an authentic reply of a replica of n that has SectionRendezvous.
func (c *Client) HandleReply(now step.Time, n *membership.Neighborhood, body []byte) error {
	if c.download == nil || n.Route.Neighborhood != c.version.Neighborhood {
		return nil
	}
	if isNew, _ := c.download.HandleReply(body); !isNew { // A malformed reply is a lost one.
		return nil
	}
	section := c.download.GetResult()
	if nodes, _ := rostersync.ParseRendezvousNodes(section); len(nodes) == 0 {
		c.scheduleDownload(now, false)
		return nil
	}
	c.download = nil
	return c.rosters.Store.Commit(state.KindRendezvous.MakeRecord(n.GetID(), append(c.version.encode(), section...)))
}

// sendProbe asks the nodes in turn, from one that depends on the meter.
func (c *Client) sendProbe(now step.Time, n *membership.Neighborhood, out *step.Output) {
	r, timer := c.rosters, &c.probeTimer
	if timer.Due == 0 {
		timer.Due = now.Monotonic + silentIntervalCount*r.Deployment.Timing.Interval
	}
	if !r.Timers.ExpireOrArm(now, timer.Due) {
		return
	}
	record := r.Store.Get(state.KindRendezvous, n.GetID())
	// The list is only a hint, so a damaged record is an absent one.
	nodes, _ := rostersync.ParseRendezvousNodes(record[min(len(record), encodedVersionSize):])
	if len(nodes) == 0 {
		timer.Due = step.Never
		return
	}
	// The first expiry only draws a delay, because all meters of a mesh have lost it at the same close.
	if timer.AttemptCount++; timer.AttemptCount > 1 {
		node := nodes[(int(r.PublicKey[0])+int(timer.AttemptCount))%len(nodes)]
		key, probe := r.Directory.DeriveLinkKey(node.Key), rostersync.AppendRouteProbe(r.StartRequest(n), r.PublicKey)
		out.AddDatagram(step.Datagram{Node: node.Node, Address: node.Address, Data: wire.AppendTag(probe, &key)})
	}
	timer.Due = now.Monotonic + r.Link.GetRetryTimeout() + r.Timers.DrawJitter(c.getSpread())
	r.Timers.ScheduleWakeup(timer.Due)
}
