package meter_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// stepRecorder is the random source of one meter, and collects the steps of its vector.
type stepRecorder struct {
	*device
	group   *group
	entropy *rand.ChaCha8
	// draws holds the random values by their size.
	draws map[int][]deployment.Hex
	steps []*vectorStep
	// stepDuration is the time for which the meter runs after the inputs of a step.
	stepDuration time.Duration
	// makeReply gives the reply from the address of a fog node that is no longer a replica.
	makeReply func(meter.Datagram) []byte
}

type vectorStep struct {
	Name        string           `json:"name"`
	UnixMs      int64            `json:"unix_ms"`
	Received    []deployment.Hex `json:"received,omitempty"`
	Reading     object           `json:"reading,omitempty"`
	ClockStepMs int64            `json:"clock_step_ms,omitempty"`
	Sent        []object         `json:"sent"`
}

func (r *stepRecorder) Read(data []byte) (int, error) {
	size, err := r.entropy.Read(data)
	r.draws[size] = append(r.draws[size], bytes.Clone(data))
	return size, err
}

// exchangeDatagram records a datagram of the meter with its reply, and delivers that.
func (r *stepRecorder) exchangeDatagram(_ *device, datagram meter.Datagram) {
	var reply []byte
	if g := r.group; slices.Contains(g.nodes, datagram.Node) {
		message := g.makeReplies(r.device, datagram.Node, datagram.Data)
		if len(message) > 0 {
			reply = g.makeDatagram(r.device, datagram.Node, message[0].header, message[0].body)
		}
	} else {
		reply = r.makeReply(datagram)
	}
	header, _, _ := wire.Split(datagram.Data)
	entry := object{
		"port": datagram.Address.Port(), "type": header.Type.String(), "udp_payload": deployment.Hex(datagram.Data),
	}
	if reply != nil {
		entry["reply"] = deployment.Hex(reply)
		r.network.scheduleCall(r.network.delay, func() { r.receiveDatagram(reply) })
	}
	// The announcement after a start has a random time, and is left out.
	if step := r.steps[len(r.steps)-1]; len(r.steps) > 1 || header.Type != wire.TypeAnswer {
		step.Sent = append(step.Sent, entry)
	}
}

// runStep gives the meter the inputs of step at the close of interval by its clock.
func (r *stepRecorder) runStep(interval uint32, hasReading bool, step vectorStep) {
	r.network.runUntil(interval, -r.skew)
	step.Sent = []object{}
	step.UnixMs, r.steps = r.getTime().Wall.UnixMilli(), append(r.steps, &step)
	if r.Meter == nil {
		r.startMeter()
	}
	for _, datagram := range step.Received {
		r.receiveDatagram(datagram)
	}
	if hasReading {
		step.Reading = object{"interval": interval, "wh": r.makeReading(interval).Wh}
		requireNoError(r.recordReading(r.makeReading(interval)))
	}
	r.skew += time.Duration(step.ClockStepMs) * time.Millisecond
	requireNoError(r.callMeter(r.Tick))
	r.network.runFor(r.stepDuration)
}

func (r *stepRecorder) makeEcho(interval uint32) deployment.Hex {
	g := r.group
	header, _ := g.makeHeader(g.findRoster(interval), r.device, interval)
	header.Type = wire.TypeReportRequest
	request := wire.ReportRequest{Sequence: interval, Interval: interval, Generation: g.server.Generation()}
	return g.makeDatagram(r.device, g.nodes[0], header, request.Append(nil))
}

func (r *stepRecorder) makeSyncReply(node uint32, body []byte) deployment.Hex {
	header := wire.Header{Type: wire.TypeSyncReply, Neighborhood: r.group.number}
	return r.group.makeDatagram(r.device, node, header, body)
}

// runResets has the meter install a forged epoch twice. A generation shows the first reset, and a notice the second.
func (r *stepRecorder) runResets() {
	n, g := r.network, r.group
	for index, name := range []string{"generation step of a reset", "route notice of a reset"} {
		start := firstInterval + 1 + 10*uint32(index)
		genuine := g.makeSpec(scheme.ElGamal, start+8, n.devices)
		previous := slices.Clone(g.rosters)
		g.rotateEpoch(scheme.ElGamal, start+4, n.devices)
		r.runStep(start, false, vectorStep{Name: "forged epoch", Received: []deployment.Hex{r.makeEcho(start)}})
		step := vectorStep{Name: name, Received: []deployment.Hex{r.makeEcho(start + 4)}}
		n.authority.Certificate.Serial, n.authority.Certificate.Signatures = uint32(2+index), nil
		requireNoError(n.authority.Certificate.Sign(n.deployment.Root, n.authority.Key))
		genuine.Members[0].EpochKey = r.nextKey
		g.rosters = append(previous, g.signRoster(roster.New(genuine, n.entropy)))
		delete(g.offsets, messageID{r.device, uint32(genuine.Epoch)})
		g.routeVersion += wire.ResetGenerationStep - 1
		g.setRoute(0)
		r.issueNextKeys()
		evidence := []deployment.Hex{r.makeEcho(start + 4), r.makeSyncReply(0, g.server.MakeRouteNotice())}
		step.Received = append(step.Received, evidence[index])
		r.runStep(start+4, true, step)
	}
}

// issueNextKeys stands in for the key uploads of the meters that do not run.
func (r *stepRecorder) issueNextKeys() {
	for _, d := range r.network.devices[1:] {
		d.nextKey = requireValue(keys.Generate(r.network.entropy)).Public()
	}
}

func recordSyncSteps(t *testing.T) object {
	n := newNetwork(t)
	g := n.addGroup(scheme.ElGamal, n.addDevices(6))
	g.setRoute(0)
	r := &stepRecorder{
		device: n.devices[0], group: g, entropy: rand.NewChaCha8([32]byte{4}), draws: map[int][]deployment.Hex{},
		stepDuration: 2 * n.timing.Interval,
	}
	r.route, r.random, r.isDark, n.observeOutput = g.route, r, true, r.exchangeDatagram
	r.runStep(firstInterval-1, false, vectorStep{Name: "key setup"})
	r.issueNextKeys()
	r.runResets()

	g.setRoute(1)
	r.makeReply = func(request meter.Datagram) []byte {
		_, body, _ := wire.Split(request.Data)
		return r.makeSyncReply(request.Node, rostersync.MakeRedirect(body, g.route))
	}
	r.runStep(firstInterval+20, true, vectorStep{Name: "redirect"})
	g.setRoute(2)
	r.makeReply = func(meter.Datagram) []byte { return r.makeSyncReply(2, g.server.MakeRouteNotice()) }
	r.runStep(firstInterval+24, true, vectorStep{Name: "route notice of an unknown replica"})
	r.runStep(firstInterval+28, true,
		vectorStep{Name: "right clock steps back", ClockStepMs: -n.timing.Interval.Milliseconds()})
	r.stepDuration = time.Minute // A later check of a held reading has a random time.
	step := n.timing.Interval.Milliseconds()
	r.runStep(firstInterval+31, false, vectorStep{Name: "clock steps ahead", ClockStepMs: 2 * step})
	r.runStep(firstInterval+34, true,
		vectorStep{Name: "reading is held, and the clock is corrected", ClockStepMs: -step})
	r.runStep(firstInterval+34, true, vectorStep{Name: "true reading replaces the held one"})

	other := n.addGroup(scheme.ElGamal, n.addDevices(6))
	return object{
		"deployment": makeDeploymentVector(n), "route": deployment.Hex(r.route),
		"private_key": deployment.Hex(r.secret.Bytes()), "epoch_private_key": deployment.Hex(r.firstEpochKey.Bytes()),
		"next_epoch_private_keys": r.draws[keys.Size], "signature_randomness": r.draws[len(keys.SignatureRandomness{})],
		"steps": r.steps,
		"forwards": object{
			"section":       deployment.Hex(slices.Concat(other.route, g.route)),
			"neighborhoods": []uint32{other.number, g.number},
		},
	}
}

func TestSyncVectorsAreCurrent(t *testing.T) {
	checkVectors(t, "../docs/vectors/sync.json", recordSyncSteps(t))
}
