package ledger_test

// Each testdata/*.txt file holds scripts, separated by "== title" lines. A script
// starts at the beginning of interval 100, with the registered fog nodes 0 to 5 and
// one neighborhood: replicas 0, 1 and 2, and 20 meters from interval 100. Slot s
// reads s+1 Wh.
//
// A line is "command key=value ...", optionally followed by "=> expected output".
// Without that, the expected output is "ok". A trailing "..." matches any text.
// Fog operations default to the current fence and its leader.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const scriptMeterCount = 20

func TestScripts(t *testing.T) {
	paths := schemetest.Must(filepath.Glob("testdata/*.txt"))
	if len(paths) == 0 {
		t.Fatal("testdata has no script")
	}
	for _, path := range paths {
		for _, text := range strings.Split("\n"+string(schemetest.Must(os.ReadFile(path))), "\n== ")[1:] {
			title, body, _ := strings.Cut(text, "\n")
			t.Run(filepath.Base(path)+"/"+title, func(t *testing.T) {
				t.Parallel()
				runScript(t, body)
			})
		}
	}
}

func runScript(t *testing.T, body string) {
	s := &script{Center: centertest.NewProvisionedCenter(centertest.NewSpec(0, scriptMeterCount))}
	s.entryCount = len(s.Log)
	for line := range strings.Lines(body) {
		command, expected, hasExpected := strings.Cut(strings.TrimSpace(line), " => ")
		fields := strings.Fields(command)
		if len(fields) == 0 || fields[0] == "#" {
			continue
		}
		if !hasExpected {
			expected = "ok"
		}
		s.arguments = make(map[string]string)
		for _, field := range fields[1:] {
			key, value, _ := strings.Cut(field, "=")
			s.arguments[key] = value
		}
		actual := s.runCommand(fields[0])
		if prefix, isPrefix := strings.CutSuffix(expected, "..."); actual != expected &&
			(!isPrefix || !strings.HasPrefix(actual, prefix)) {
			t.Fatalf("%s\n  actual: %s\nexpected: %s", command, actual, expected)
		}
		if len(s.arguments) > 0 {
			t.Fatalf("%s: unknown arguments %v", command, s.arguments)
		}
		checkReload(t, s.Center)
	}
}

// checkReload fails unless a restarted node would have the state of c.
func checkReload(t *testing.T, c *centertest.Center) {
	t.Helper()
	if diff := cmp.Diff(dumpState(c), dumpState(centertest.NewCenter(c.Store))); diff != "" {
		t.Fatalf("the reloaded state differs (-memory +reloaded):\n%s", diff)
	}
}

func dumpState(c *centertest.Center) []string {
	state := c.Ledger().GetState()
	lines := []string{
		fmt.Sprint(state.CountOutcomes(), state.Metadata.NodeCounter, state.Tokens),
	}
	for node, record := range state.FogNodes() {
		lines = append(lines, fmt.Sprint(record, len(state.ListAssignedGroups(node)),
			len(state.ListAssignedMeshes(node)), len(state.ListFormerGroups(node))))
	}
	for number, mesh := range state.Meshes() {
		lines = append(lines, fmt.Sprint(mesh, len(state.ListMeshGroups(number))))
	}
	for _, group := range state.Groups() {
		lines = append(lines, group.String())
		for _, interval := range slices.Concat(group.State.Frozen, group.State.Settled,
			[]uint32{group.State.SettledBefore - 1}) {
			lines = append(lines, schemetest.Must(group.ReadFrozen(c.Store, interval)).String())
		}
		for _, r := range group.Rosters {
			lines = append(lines, fmt.Sprintf("%v %x %x %v", r.Header, r.KeylessSlots, r.FindRetired(),
				c.ReadRoster(r).LateKeys))
		}
	}
	return lines
}

type script struct {
	*centertest.Center
	// arguments holds those of the current line that have not been read.
	arguments  map[string]string
	backup     *keyvaluetest.MemoryStore
	exported   []service.VerifiedOutcome
	entryCount int
}

func (s *script) takeText(key, defaultValue string) string {
	value, found := s.arguments[key]
	if !found {
		return defaultValue
	}
	delete(s.arguments, key)
	return value
}

func (s *script) takeNumber(key string, defaultValue uint32) uint32 {
	return s.takeList(key, fmt.Sprint(defaultValue))[0]
}

func (s *script) takeCounter(key string, defaultValue uint64) uint64 {
	return schemetest.Must(strconv.ParseUint(s.takeText(key, fmt.Sprint(defaultValue)), 10, 64))
}

func (s *script) takeList(key, defaultValue string) (list []uint32) {
	for text := range strings.FieldsFuncSeq(s.takeText(key, defaultValue), func(r rune) bool {
		return r == ',' || r == ':'
	}) {
		list = append(list, uint32(schemetest.Must(strconv.ParseUint(text, 10, 32))))
	}
	return list
}

// takeTime reads "close=INTERVAL offset=DURATION".
func (s *script) takeTime() time.Time {
	return s.Deployment.Timing.CloseTime(s.takeNumber("close",
		0)).Add(schemetest.Must(time.ParseDuration(s.takeText("offset", "0s"))))
}

func (s *script) runCommand(name string) string {
	switch name {
	case "clock":
		s.Now = s.takeTime()
	case "restart":
		s.RegisterNodes(s.takeList("nodes", "")...)
	case "state":
		return formatState(s.GetGroup(0).State)
	case "leader":
		mesh := s.GetMesh(0)
		return fmt.Sprintf("fence=%d members=%v", mesh.Fence, s.Ledger().GetState().ListCurrentMembers(mesh))
	case "epochs":
		var epochs []uint16
		for _, r := range s.GetGroup(0).Rosters {
			epochs = append(epochs, r.Epoch)
		}
		return fmt.Sprint(epochs)
	case "outcome":
		return s.formatOutcome(s.takeNumber("interval", 0))
	case "overdue":
		timing := s.Deployment.Timing
		if count, oldest := s.GetGroup(0).CountOverdue(timing.IntervalAt(s.Now.Add(-timing.Deadline))); count > 0 {
			return fmt.Sprintf("%d from %d", count, oldest)
		}
		return "0"
	case "entries":
		// The number of log entries since the start of the script, or the previous such command.
		count := len(s.Log) - s.entryCount
		s.entryCount = len(s.Log)
		return fmt.Sprint(count)
	case "expire":
		isNeeded := s.Ledger().GetState().NeedsExpiry(s.Deployment.Timing, s.Now)
		count := s.ExpireIntervals()
		if isNeeded != (count > 0) {
			return fmt.Sprintf("NeedsExpiry is %t, but %d intervals expired", isNeeded, count)
		}
		return fmt.Sprintf("expired %d", count)
	case "backup":
		s.backup = s.Store.Clone()
	case "restore":
		return s.restoreBackup()
	case "export":
		s.exported = exportOutcomes(s.Center)
	case "import":
		count, err := s.ImportOutcomes(context.Background(), s.ProposeCommand, s.Store, s.exported)
		return formatResult(err, fmt.Sprintf("imported %d", count))
	case "replicas", "remove", "amend", "rotate":
		_, err := s.CommitChange(s.buildChange(name))
		return formatResult(err, "ok")
	default:
		return s.runFogOperation(name)
	}
	return "ok"
}

func formatResult(err error, success string) string {
	if err != nil {
		return "rejected: " + err.Error()
	}
	return success
}

func (s *script) restoreBackup() string {
	restored := centertest.NewCenter(s.backup.Clone())
	restored.Now, restored.Incarnations = s.Now, s.Incarnations
	result, err := restored.Restore(restored.Store, &rpc.ApplyRequest{}, s.takeTime(), s.Now)
	if err != nil {
		return formatResult(err, "")
	}
	s.Center = restored
	return fmt.Sprintf("held %d", result.Count)
}

func (s *script) buildChange(name string) *rpc.ApplyRequest {
	latest := s.GetGroup(0).GetLatestRoster()
	switch name {
	case "replicas":
		return s.BuildReplicaChange(0, s.takeList("nodes", "")...)
	case "remove":
		return &rpc.ApplyRequest{RemovedFogNodes: s.takeList("nodes", "")}
	case "amend":
		amendment := roster.Amendment{Interval: s.takeNumber("from", 0), Remove: []string{s.takeText("remove", "")}}
		amendment.ExpiryInterval = s.takeNumber("expiry", 0)
		schedule := schemetest.Must(s.GetGroup(0).Rosters.Read(s.Store))
		amended, request := schemetest.Must(schedule.Amend(amendment)), &rpc.ApplyRequest{}
		for _, r := range amended[:s.takeNumber("epochs", uint32(len(amended)))] {
			r.Version-- // The empty amendment raises it again.
			request.Rosters = append(request.Rosters, s.SignAmendment(r, roster.Amendment{}))
		}
		return request
	default:
		spec := centertest.NewSpec(0, int(s.takeNumber("meters", scriptMeterCount)))
		spec.Epoch, spec.Version = latest.Epoch+1, latest.Version+1
		spec.Scheme = schemetest.Must(scheme.ParseID(s.takeText("scheme", "elgamal")))
		spec.FirstInterval, spec.ExpiryInterval = s.takeNumber("from", 0), s.takeNumber("expiry", spec.ExpiryInterval)
		return &rpc.ApplyRequest{Rosters: [][]byte{s.SignRoster(spec)}}
	}
}

func (s *script) runFogOperation(name string) string {
	current := s.GetMesh(0)
	var caller uint32
	if len(current.GetMembers()) > 0 {
		caller = current.Members[0].Node
	}
	kind := s.buildOperation(name, caller, s.takeCounter("fence", current.Fence))
	if lead, isLead := kind.(*rpc.Lead); isLead && len(lead.Members) > 0 {
		caller = lead.Members[0].Node
	}
	caller = s.takeNumber("by", caller)
	request := s.NewRequest(caller, 0, kind)
	request.Incarnation = s.takeCounter("incarnation", request.Incarnation)
	response := schemetest.Must(s.Exchange(caller, request))
	if response.StaleIncarnation {
		return "stale_incarnation"
	}
	result := response.Results[0]
	if frozen := result.Frozen; len(frozen.GetIncluded()) > 0 {
		return fmt.Sprintf("frozen %x, roster version %d", frozen.Included, frozen.RosterVersion)
	}
	return strings.ToLower(strings.TrimPrefix(result.Code.String(), "CODE_"))
}

func (s *script) buildOperation(name string, leader uint32, fence uint64) proto.Message {
	interval, epoch := s.takeNumber("interval", 0), s.takeNumber("epoch", 1)
	slots := schemetest.NewSlotRange(0, int(s.takeNumber("slots", scriptMeterCount)))
	switch name {
	case "lead":
		return &rpc.Lead{Mesh: s.GetGroup(0).Mesh, Fence: fence, Members: s.ListMembers(s.takeList("members", "")...)}
	case "freeze":
		return &rpc.Freeze{Fence: fence, Interval: interval, Epoch: epoch, Included: slots, Aggregate: []byte("opaque")}
	case "count":
		noSupply := slotset.New()
		for _, slot := range s.takeList("no_supply", "") {
			noSupply.Add(int(slot))
		}
		return &rpc.Count{
			Fence: fence, Interval: interval, Epoch: epoch, Reported: slots, NoSupply: noSupply,
			AwaitsTests: s.takeText("awaits_tests", "") == "true",
		}
	case "get-frozen":
		return &rpc.GetFrozen{Interval: interval}
	case "publish":
		_, publish := s.BuildInterval(leader, 0, interval, slots)
		publish.Conclusive, publish.Fence = s.takeText("conclusive", "") == "true", fence
		return publish
	default:
		panic("unknown script command " + name)
	}
}

func (s *script) formatOutcome(interval uint32) string {
	explained := schemetest.Must(s.Explain(s.Store, "n0", interval, s.Now))
	if record := schemetest.Must(ledger.ReadRecord(s.Store, 0, interval)); record != nil {
		schemetest.Must(record, record.Verify(s.Deployment, "n0"))
	}
	if explained.NoSupplyCount > 0 {
		return fmt.Sprintf("%s %s, %d reported, %d without supply, outage %t", explained.Status, explained.Reason,
			explained.ReportedCount, explained.NoSupplyCount, explained.SupplyOutage)
	}
	if explained.Status == outcome.Withheld.String() && !explained.Final {
		return "withheld " + explained.Reason + ", not final"
	}
	if explained.Reason != "" {
		return explained.Status + " " + explained.Reason
	}
	return fmt.Sprintf("%s %d Wh, %d of %d",
		explained.Status, explained.TotalWh, explained.ReportedCount, explained.EnrolledCount)
}

func formatState(state *rpc.GroupState) string {
	text := fmt.Sprint("settled_before=", state.SettledBefore)
	if len(state.Settled) > 0 {
		text += fmt.Sprint(" settled=", state.Settled)
	}
	if len(state.Frozen) > 0 {
		text += fmt.Sprint(" frozen=", state.Frozen)
	}
	return text
}
