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
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/rosterclient"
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
	// hasSyncReply is false from a start until the first sync reply. Meanwhile a stored list replaces isAnnounced.
	hasSyncReply bool
	// route is the one that followRoute has last seen, or nil.
	route *roster.Route
	// download is the next one, or nil before the first is scheduled. version is that which its result gets.
	download      *rostersync.Download
	version       listVersion
	downloadTimer step.RetryTimer
	isUrgent      bool
	// probeTimer is zero unless the link has tried all replicas without a reply.
	probeTimer step.RetryTimer
}

// New returns a client without a download.
func New(rosters *rosterclient.Client) *Client { return &Client{rosters: rosters} }

// SendRequests sends the download request or the probe that is due.
func (c *Client) SendRequests(now step.Time, out *step.Output) error {
	r := c.rosters
	n := r.Directory.FindCurrent()
	if n == nil {
		c.probeTimer = step.RetryTimer{}
		return nil
	}
	if err := c.followRoute(n); err != nil {
		return err
	}
	if r.Link.HasTriedAllReplicas() {
		c.sendProbe(now, n, out)
		return nil
	}
	c.probeTimer = step.RetryTimer{}
	isAllowed := r.Link.IsMeasured() || r.Link.IsSetUp() && c.dependsOnFirstList(n)
	// A sync that has met a scheduled epoch waits for its turn for up to a day.
	isSyncing := r.GetSyncer(n).HasRequestBefore(now.Monotonic + r.Deployment.Timing.Interval)
	isAnnounced := c.isAnnounced || !c.hasSyncReply && c.getRecord(n) != nil
	if isAnnounced && isAllowed && n.HasOpenEnrollment() && !isSyncing {
		c.requestList(now, n, out)
	}
	return nil
}

// dependsOnFirstList reports whether the meter has no list, and no new replica could send it the route.
func (c *Client) dependsOnFirstList(n *membership.Neighborhood) bool {
	return n.Mode == membership.NAT && c.getRecord(n) == nil
}

// getSpread allows several probes in the interval or more for which a new leader waits.
func (c *Client) getSpread() time.Duration {
	return max(c.rosters.Deployment.Timing.Interval/4, spreadRoundCount*c.rosters.Link.GetSchedule().RoundTime)
}

// requestList downloads a list soon only if the stored one is missing or incomplete, and only on a link with capacity
// to spare. Otherwise the downloads would take the idle period from the syncs, for which totals wait. Behind a NAT the
// first list is part of the setup on any link, because a mesh without it would lose every total with its replicas.
func (c *Client) requestList(now step.Time, n *membership.Neighborhood, out *step.Output) {
	r := c.rosters
	if version := getListVersion(n); version != c.version {
		c.version = version
		if record := c.getRecord(n); record == nil {
			c.scheduleDownload(now, 0, true)
		} else { // Also after a start, because the record has no age, and the meter may restart daily.
			c.scheduleDownload(now, c.getRouteDelay(), bytes.HasPrefix(record, listVersion{}.encode()))
		}
	}
	if c.isUrgent && r.Link.GetFallbackSpread()+r.Link.GetCongestedTime() > 0 && !c.dependsOnFirstList(n) {
		c.scheduleDownload(now, c.getRouteDelay(), false)
	}
	if !r.Link.ExpireOrArmIdle(now, &c.downloadTimer.Due, 0) {
		return
	}
	c.download.HandleTimeout()
	r.Link.Send(n, n.GetPreferred(), c.download.AppendRequest(r.StartRequest(n), r.PublicKey), out)
	c.downloadTimer.Due = now.Monotonic + r.Timers.DrawUpTo(c.getSpread()<<c.downloadTimer.AttemptCount)
	c.downloadTimer.AttemptCount = min(c.downloadTimer.AttemptCount+1, maxDoublingCount)
	r.Timers.ScheduleWakeup(c.downloadTimer.Due)
}

// getRouteDelay leaves the intervals after a new route to its syncs.
func (c *Client) getRouteDelay() time.Duration {
	return deployment.RouteDelayIntervals * c.rosters.Deployment.Timing.Interval
}

// scheduleRefresh renews a current list, because its nodes may fail or be removed without a new route or epoch.
func (c *Client) scheduleRefresh(now step.Time) {
	c.scheduleDownload(now, c.rosters.Deployment.Timing.ScalePeriod(slowSpread), false)
}

// scheduleDownload adds a random part to minDelay, which is short if isUrgent.
func (c *Client) scheduleDownload(now step.Time, minDelay time.Duration, isUrgent bool) {
	r := c.rosters
	var random step.Timers // The other components' delays do not depend on whether a list is outdated.
	random.SeedJitter(binary.BigEndian.Uint64(r.PublicKey[:]), uint64(now.Monotonic))
	delay := random.DrawJitter(c.getSpread())
	if c.isUrgent = isUrgent; !isUrgent {
		delay = random.DrawJitter(r.Deployment.Timing.ScalePeriod(slowSpread))
	}
	c.download = rostersync.NewDownload(rostersync.SectionRendezvous, random.DrawNonce(), nil)
	c.downloadTimer = step.RetryTimer{Due: now.Monotonic + minDelay + delay}
	r.Timers.ScheduleWakeup(c.downloadTimer.Due)
}

// ObserveReply follows every authentic sync reply.
func (c *Client) ObserveReply(header wire.Header) {
	c.isAnnounced, c.hasSyncReply = header.HasRendezvousNodes(), true
}

// HandleReply handles an authentic reply of a replica of n that has SectionRendezvous.
func (c *Client) HandleReply(now step.Time, n *membership.Neighborhood, body []byte) error {
	if c.download == nil || n.Route.Neighborhood != c.version.Neighborhood {
		return nil
	}
	if isNew, _ := c.download.HandleReply(body); !isNew { // A malformed reply is a lost one.
		return nil
	}
	nodes, _ := rostersync.ParseRendezvousNodes(c.download.GetResult())
	if len(nodes) == 0 {
		c.scheduleDownload(now, c.getRouteDelay(), false)
		return nil
	}
	c.scheduleRefresh(now)
	return c.storeNodes(n, c.version, append(nodes, c.listStoredNodes(n)...))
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
	nodes := c.listStoredNodes(n)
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
