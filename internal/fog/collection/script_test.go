package collection_test

// Each file in testdata has scripts for a neighborhood of 100 meters with the default timing. The floor is 90,
// slots 0 to 15 are the holders, and a round trip takes 100 ms. Times count from the close of interval 0.
// SLOTS is N or FIRST-LAST. A meter sends nothing unasked unless the script says so.
//
//	case NAME                       begins a script
//
// Before the leader starts:
//
//	nat                             a meter is reachable only soon after it has sent
//	backlog COUNT                   that many intervals before 0 have no reports and no outcome
//	no-address SLOTS                the fog does not know where they are
//	collector SLOTS NUMBER          they have another address prefix
//
// The meters and the link:
//
//	live | dark SLOTS               how they answer from now on, as do the commands on the next two lines
//	no-reading | no-backlog | only-backlog | no-roster | no-clock SLOTS
//	wrong-type | wrong-interval | invent-bundles | invent-reports | lose-bundles | late-answer | repeat-bundle SLOTS
//	drop SLOTS COUNT                that many report requests to each are lost
//	head SLOT SLOTS                 it holds their reports, and they name it as their parent
//	elected SLOTS                   as heads they take fetches, and expect polls
//	alternates SLOTS                they have wire.CapabilityAlternateParents
//	report SLOTS [PERIOD]           they send their report unasked, at once or one per PERIOD, and are not dark
//	move SLOTS                      their addresses have just changed
//	replay SLOTS [PERIOD]           each sends a datagram with nothing new, once or in every PERIOD
//	sync SLOTS [PERIOD]             each sends a sync request, once or in every PERIOD
//	retry SLOT TIME                 it says that its next attempt is due within TIME
//	notice SLOT COUNT [PERIOD]      it says that it holds COUNT reports, and one more in every PERIOD
//	link up | down | TIME           TIME is what each request occupies it for
//
// The fog:
//
//	total INTERVAL                  the commands that follow are about that total, and not total 0
//	store full | free               whether there is memory for backlog reports
//	failover | handover             a new leader has the reports, and after a handover the last status too
//	forget SLOTS                    their reports were not replicated to the next leader
//	remove SLOTS                    their reports are left out
//	freeze | settle                 the center's decisions
//
// The assertions. An EVENT is count, suspend, resume or seal.
//
//	wait TIME                       the total has no event up to TIME
//	skip TIME                       its events up to TIME do not matter
//	expect EVENT REPORTS FROM TO    its next event, with that many reports, is between FROM and TO
//	reach EVENT REPORTS FROM TO     the same, after any events of other kinds
//	requests SLOTS MIN MAX          they had that many report requests in all, since the last such line on them

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

type script struct {
	*harness
	// interval is that of the selected total.
	interval uint32
}

func TestScripts(t *testing.T) {
	for _, path := range schemetest.Must(filepath.Glob("testdata/*.txt")) {
		for _, text := range strings.Split(string(schemetest.Must(os.ReadFile(path))), "\ncase ")[1:] {
			name, commands, _ := strings.Cut(text, "\n")
			t.Run(strings.TrimSuffix(filepath.Base(path), ".txt")+"/"+name, func(t *testing.T) {
				s := &script{harness: newHarness(t), interval: firstInterval}
				s.runCommands(strings.Split(commands, "\n")...)
			})
		}
	}
}

func parseInteger(text string) int { return schemetest.Must(strconv.Atoi(text)) }

func parseDuration(text string) time.Duration { return schemetest.Must(time.ParseDuration(text)) }

func parseSlots(text string) []int {
	first, last, isRange := strings.Cut(text, "-")
	if !isRange {
		last = first
	}
	return slices.Collect(schemetest.NewSlotRange(parseInteger(first), parseInteger(last)+1).All())
}

func (s *script) runCommands(lines ...string) {
	for _, line := range lines {
		if line, _, _ = strings.Cut(line, "#"); strings.TrimSpace(line) != "" {
			s.Log(line)
			s.runCommand(strings.Fields(line))
		}
	}
}

func (s *script) runCommand(words []string) {
	command, arguments := words[0], words[1:]
	if s.applySetting(command, arguments) {
		return
	}
	if s.mesh == nil {
		s.startLeader(nil)
	}
	if !s.applyTraffic(command, arguments) && !s.applyFogChange(command, arguments) && !s.check(command, arguments) {
		s.Fatalf("command %q is unknown", command)
	}
}

func (s *script) applySetting(command string, arguments []string) (isKnown bool) {
	updateMeters := func(text string, update func(m *fakeMeter)) {
		for _, slot := range parseSlots(text) {
			update(&s.meters[slot])
		}
	}
	switch command {
	case "nat":
		s.hasNAT = true
	case "backlog":
		s.nextInterval -= uint32(parseInteger(arguments[0]))
	case "no-address":
		updateMeters(arguments[0], func(m *fakeMeter) { m.hasNoAddress = true })
	case "collector":
		updateMeters(arguments[0], func(m *fakeMeter) { m.collector = uint8(parseInteger(arguments[1])) })
	case "live", "dark", "no-reading", "no-backlog", "only-backlog", "no-roster", "no-clock",
		"wrong-type", "wrong-interval", "invent-bundles", "invent-reports", "lose-bundles", "late-answer",
		"repeat-bundle":
		updateMeters(arguments[0], func(m *fakeMeter) { m.behavior = command })
	case "drop":
		updateMeters(arguments[0], func(m *fakeMeter) { m.dropCount = parseInteger(arguments[1]) })
	case "alternates":
		updateMeters(arguments[0], func(m *fakeMeter) { m.capabilities = wire.CapabilityAlternateParents })
	case "elected":
		updateMeters(arguments[0], func(m *fakeMeter) { m.isElected = true })
	case "head":
		slot := parseInteger(arguments[0])
		s.meters[slot].held = parseSlots(arguments[1])
		parent := wire.Header{Type: wire.TypeReport, Slot: uint16(slot)}
		updateMeters(arguments[1], func(m *fakeMeter) { m.parent = parent })
	case "link":
		if s.isLinkDown = arguments[0] == "down"; !s.isLinkDown && arguments[0] != "up" {
			s.exchangeTime = parseDuration(arguments[0])
		}
	case "total":
		s.interval = uint32(firstInterval + parseInteger(arguments[0]))
	default:
		return false
	}
	return true
}

func (s *script) applyTraffic(command string, arguments []string) (isKnown bool) {
	getPeriod := func(index int) time.Duration {
		if index < len(arguments) {
			return parseDuration(arguments[index])
		}
		return 0
	}
	repeat := func(slot int, period time.Duration, send func()) {
		m := &s.meters[slot]
		m.send = func() {
			m.sendAt = s.now + period
			send()
		}
		m.send()
	}
	switch command {
	case "report":
		for index, slot := range parseSlots(arguments[0]) {
			m, interval := &s.meters[slot], s.interval
			m.send = func() {
				if m.behavior == "dark" {
					m.behavior = "live"
				}
				s.sendReport(slot, interval)
			}
			if m.sendAt = s.now + time.Duration(index)*getPeriod(1); m.sendAt == s.now {
				m.send()
			}
		}
	case "move":
		for _, slot := range parseSlots(arguments[0]) {
			s.epoch.GetMeter(slot).HandleMove()
		}
	case "replay":
		for _, slot := range parseSlots(arguments[0]) {
			repeat(slot, getPeriod(1), func() { s.sendAnswer(slot, new(wire.Answer), nil) })
		}
	case "sync":
		for _, slot := range parseSlots(arguments[0]) {
			repeat(slot, getPeriod(1), func() {
				s.epoch.GetMeter(slot).SetSyncReplyQueued(true)
				s.epoch.GetMeter(slot).SetSyncReplyQueued(false)
			})
		}
	case "retry":
		s.sendAnswer(parseInteger(arguments[0]), &wire.Answer{RetryDelay: uint16(getPeriod(1) / timing.Tick())}, nil)
	case "notice":
		slot, heldCount := parseInteger(arguments[0]), parseInteger(arguments[1])
		sentCounts := map[uint32]int{}
		repeat(slot, getPeriod(2), func() {
			s.sendNotice(slot, heldCount+sentCounts[s.nextInterval])
			sentCounts[s.nextInterval]++
		})
	default:
		return false
	}
	return true
}

func (s *script) applyFogChange(command string, arguments []string) (isKnown bool) {
	switch command {
	case "store":
		s.isStoreFull = arguments[0] == "full"
		s.epoch.Reschedule()
	case "failover":
		s.startLeader(nil)
	case "handover":
		s.startLeader(s.getStatus())
	case "forget":
		*s.reports[s.interval] = s.reports[s.interval].Subtract(slotset.New(parseSlots(arguments[0])...))
	case "remove":
		s.epoch.FindTotal(s.interval).RemoveReports(slotset.New(parseSlots(arguments[0])...))
	case "freeze":
		s.epoch.FindTotal(s.interval).HandleFreeze()
	case "settle":
		delete(s.reports, s.interval)
		s.setTime(s.now)
	default:
		return false
	}
	return true
}

// takeEvent returns the next event of the selected total up to end.
func (s *script) takeEvent(end time.Duration) (next event, found bool) {
	isSelected := func(e event) bool { return e.interval == s.interval }
	s.runUntil(closeAt+end, func() bool { return slices.ContainsFunc(s.events, isSelected) })
	index := slices.IndexFunc(s.events, isSelected)
	if index < 0 {
		return event{}, false
	}
	next = s.events[index]
	next.at, s.events = next.at-closeAt, slices.Delete(s.events, index, index+1)
	return next, true
}

func (s *script) check(command string, arguments []string) (isKnown bool) {
	switch command {
	case "wait":
		if next, found := s.takeEvent(parseDuration(arguments[0])); found {
			s.Fatalf("%s with %d reports at %s, expected no event", next.name, next.reportCount, next.at)
		}
	case "skip":
		for found := true; found; {
			_, found = s.takeEvent(parseDuration(arguments[0]))
		}
	case "expect", "reach":
		end := parseDuration(arguments[3]) + timing.Interval
		next, found := s.takeEvent(end)
		for command == "reach" && found && next.name != arguments[0] {
			next, found = s.takeEvent(end)
		}
		if !found {
			s.Fatal("no event")
		} else if next.name != arguments[0] || next.reportCount != parseInteger(arguments[1]) ||
			next.at < parseDuration(arguments[2]) || next.at > parseDuration(arguments[3]) {
			s.Fatalf("the event is %s with %d reports at %s", next.name, next.reportCount, next.at)
		}
	case "requests":
		count := 0
		for _, slot := range parseSlots(arguments[0]) {
			count, s.meters[slot].requestCount = count+s.meters[slot].requestCount, 0
		}
		if count < parseInteger(arguments[1]) || count > parseInteger(arguments[2]) {
			s.Fatalf("they had %d requests", count)
		}
	default:
		return false
	}
	return true
}
