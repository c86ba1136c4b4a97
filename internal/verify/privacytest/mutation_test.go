package privacytest

// Production code has no switch that disables a rule. The mutated build exists
// only as a compiler overlay, in which each listed expression is replaced by a
// call that selects the original or the replacement by an environment variable.

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/verify/overlaytest"
)

const (
	removedRulesVariable = "PRIVACYTEST_REMOVED_RULES"
	expectLeakVariable   = "PRIVACYTEST_EXPECT_LEAK"
)

// mutations lists how to remove each rule. A pattern is source text in a package,
// with the expression to replace between « and ». The rules that are absent here
// (closing-mask, durable-storage, whole-reading and the collusion bounds) have test doubles instead.
var mutations = []struct{ rule, directory, pattern, replacement string }{
	{"answer-once", "meter/internal/holder", "«h.Store.Get(state.KindAnswer, uint64(request.Interval))»", "nil"},
	{
		"answer-across-epochs", "meter/internal/holder", "(state.KindAnswer, «uint64(request.Interval)»)",
		"e.GetID()<<32 | uint64(request.Interval)",
	},
	{
		"answer-across-epochs", "meter/internal/holder", "state.KindAnswer.MakeRecord(«uint64(request.Interval)»",
		"e.GetID()<<32 | uint64(request.Interval)",
	},
	{"persist-before-answer", "meter/internal/holder", "return record, «h.Store.Commit(changes...)»", "nil"},
	{
		"evict-by-count", "meter/internal/holder",
		"«h.answerCount < int(h.Deployment.Timing.CountRetainedIntervals())»",
		"h.answerCount == 0 || uint64(request.Interval) < h.Store.ListIDs(state.KindAnswer)[0]+672",
	},
	{"eviction-mark", "meter/internal/holder", "if «interval < h.firstRetained»", "false"},
	{"durable-eviction-mark", "meter/internal/holder", "«state.KindEvictionMark».MakeIntegerRecord", "0"},
	{"durable-eviction-mark", "meter/internal/history", "«state.KindEvictionMark».MakeIntegerRecord", "0"},
	{"report-once", "meter/internal/intake", "History.FindReading(«reading.Interval»)", "0"},
	{"report-once", "meter/internal/intake", "History.HasReading(«reading.Interval»)", "0"},
	{"report-once", "meter/internal/intake", "isRecorded := i.History.HasReading(«h.Interval»)", "0"},
	{"full-duration", "meter/internal/intake", "«reading.Duration < length-tolerance»", "false"},
	{"expiry-at-install", "meter/internal/membership", "«end <= e.Header.ExpiryInterval»", "false"},
	{
		"expiry-by-timer", "meter/internal/install", "«i.directory.HasPassed(c.Header.ExpiryInterval)»",
		"i.outbox.GetOldest() != nil && i.outbox.GetOldest().Interval >= c.Header.ExpiryInterval",
	},
	{"roster-validity", "meter/internal/intake", "«i.Directory.IsNearRoster(h.Interval)»", "true"},
	{"gate-ignores-energy", "meter/internal/intake", "«g.CoversSameTime(earlier, &h)»", "earlier.Wh == h.Wh"},
	{"absence-erases-nothing", "meter/internal/rosterclient", "«s.installCandidate»(now, c, nil, out)", retireSource},
	{"revocation", "meter/internal/install", "«header.CertificateRank < minRank»", "false"},
	{
		"late-key-signature", "meter/internal/holder",
		"«e.Header.VerifyLateKey(h.Deployment, e.Members.Signers[late.Slot], late)»", "nil",
	},
	{"route-key-order", "meter/internal/routes", "case «route.KeySerial == n.Route.KeySerial»:", "true"},
	{"route-key-serial", "meter/internal/routes", "if «serial == route.KeySerial» ||", "true"},
	{"route-of-previous-key", "meter/internal/routes", "return «route.KeySerial == getRosterKeySerial(n)» &&", "true"},
	{"certificate-order", "meter/internal/install", "«len(contradicted) == 0 && !isNewCertificate»", "true"},
	{
		"center-certificate-order", "internal/protocol/roster",
		"«r.Certificate.GetRank() < next.Certificate.GetRank()»", "false",
	},
	{"unverified-route", "meter/internal/routes", "«a.verifyRoute(n.Route, true) != nil»", "false"},
	{"evict-recorded-only", "meter/internal/retention", "«r.history.FindEnd()»", "1<<32 - 1"},
	{"successor-root", "meter/internal/install", "case «successor != nil» &&", "false"},
	{"version-per-epoch", "meter/internal/membership", "return «held.Header.Version»", "n.RosterVersion"},
	{"earlier-epoch", "meter/internal/membership", "else if «n.FindLaterEpoch(epochNumber) != nil»", "false"},
	{"key-lifetime", "meter/internal/keyring", "«OutlastsKey(longest, c.sharedKeyOrigin)»", "false"},
	{"root-in-epoch-key", "internal/protocol/identity", "d.ID, «rootID[:]»", "nil"},
	{"newcomer-seats", "internal/protocol/roster", "«newcomers.Contains(slot)»", "false"},
	{"erasure", "meter/internal/retention", "«r.findExpiredEpoch()»", "nil"},
	{"fresh-epoch-key", "meter/internal/device", "epoch key: %w\", err)\n\t}\n\treturn «key», nil", "d.Key.Bytes()"},
	{"spend-key-once", "meter/internal/rosterclient", "s.session != nil && «s.session.candidate != nil»", "false"},
	{"unused-key-expiry", "meter/internal/keyring", "«k.Uptime.CountIntervals() < int64(expiry)»", "true"},
	{
		"sign-next-key-last", "meter/internal/rosterclient", "«keyring.CanSignNextKey(n, manifest.NextKeyEpoch)»",
		"true",
	},
	{"purge", "meter", "«change.Purge»", "false"},
	{"purge", "meter/internal/state", "«change.Purge»", "false"},
	{"supply", "meter/internal/intake", "«reading.Outage > reading.Duration/2»", "false"},
	{"stated-duration", "internal/meterinput", "«len(fields) == durationIndex»", "false"},
	{"stated-outage", "internal/meterinput", "} else if «len(fields) <= outageIndex» {", "false"},
	{
		"raw-timer", "internal/meterinput", "«end.readAt-start.readAt»",
		"end.Time.Sub(start.Time)",
	},
	{"monotonic-counter", "meter", "«slices.Equal(stored, encodeCounter(value))»", "true"},
	{"conclusive-fence", "internal/center/ledger", "«record.Status != outcome.Published» &&", "false"},
	{"spare-response", "internal/protocol/roster", "threshold), «threshold+1»)", "threshold"},
	{"attested-root", "internal/protocol/identity", "«r.Root != root»", "false"},
	{"prime-order-subgroup", "internal/protocol/roster", "«member.Key.CheckSubgroup()»", "nil"},
	{"highest-version", "meter/internal/install", "«header.Version <= n.GetKnownVersion(header.Epoch)»", "false"},
	{
		"successor", "meter/internal/install", "«roster.CheckHeaderSuccessor(&held.Header.Header, &header.Header)»",
		"nil",
	},
	{"derive-once", "meter/internal/install", "e.GetID(), «!e.HasSlot()»", "true"},
	{"derive-once", "meter/internal/keyring", "c.setKey(«sourceHeld», key)", "sourceUnused"},
	{"derive-once", "meter/internal/holder", "listEpochKeys(e), «known»", "nil"},
	{"derive-once", "meter/internal/rosterclient", "«held.Encoded[:keys.Size*held.Header.MemberCount]»", "nil"},
	{"roster-signature", "meter/internal/verifier", "«signed.Verify(v.Deployment)»", "nil"},
	{"expiry-at-use", "internal/protocol/roster", "«interval < h.ExpiryInterval»", "true"},
	{"committee-hash", "internal/protocol/roster", "«hashCommittee(committee) != h.CommitteeHash»", "false"},
	{"peers-hash", "internal/protocol/roster", "«hashPeers(encoded) != h.PeersHash»", "false"},
	{"two-thirds-threshold", "internal/protocol/roster", "«2*committeeSize/3» + 1", "committeeSize/2"},
	{"minimum-count", "internal/protocol/roster", "max(floorMinIncluded, «l.MinIncluded»,", "1"},
	{"minimum-count", "internal/protocol/roster", "max(«floorMinIncluded»,", "1"},
	{"dropout-limit", "internal/protocol/roster", "enrolledCount*«l.MaxMissingPermille»", "1000"},
	{"label-size", "internal/protocol/roster", "«slots.Count() < required»", "false"},
	{"label-minimum-count", "internal/protocol/roster", "«slots.Count() >= partition.MinIncludedCount»", "true"},
	{
		"label-dropout-limit", "internal/protocol/roster",
		"«h.Limits.Permit(slots.Count(), split.Enrolled[index].Count())»", "true",
	},
	{"label-threshold", "internal/protocol/roster", "return «partition.Threshold»", "43"},
	{"point-binds-quantity", "internal/crypto/scheme/elgamal", "if «e.quantity != scheme.Active»", "false"},
	{"input-binds-quantity", "internal/crypto/scheme", "if «i.Quantity != Active»", "false"},
	{"no-substituted-varh", "meter/internal/intake", "e.Header.HasReactive && «!energy.HasVarh»", "false"},
	{"no-substituted-varh", "meter/internal/state", "hasReactive && «e.HasVarh»", "true"},
	{"bind-epoch", "internal/protocol/roster", "AppendUint16(message, «h.Epoch»)", "0"},
	{
		"bind-neighborhood", "internal/protocol/roster", "labelMessage(contextLabel, deploymentID), «h.Neighborhood»",
		"0",
	},
	{"confirm-same-set", "meter/internal/holder", "err != nil || «!bytes.HasPrefix(record, setHash[:])»", "false"},
	{"confirm-same-value", "meter/internal/holder", "«!bytes.Equal(value, record[sha256.Size:])»", "false"},
	{"prove-own-report", "meter/internal/holder", "«!h.outbox.HasEncrypted(e, input.Interval)»", "false"},
	{"input-binds-nonce", "internal/crypto/scheme", "«c.hashNonce(nonceHashLabel)»", "make([]byte, sha256.Size)"},
	{"input-binds-interval", "internal/crypto/scheme", "AppendUint32(nil, «i.Interval»)", "0"},
	{
		"tested-offsets", "internal/fog/diagnosis", "testedOffsets: «map[int][]byte{}»",
		"map[int][]byte{0: record.RepairedOffsets[0].ProtoReflect().GetUnknown()[3:]}",
	},
	{"range-proof", "internal/crypto/rangeproof", "«sum.Subtract(sum, &constant)»", "edwards25519.NewIdentityPoint()"},
	{
		"diagnostic-input", "internal/crypto/scheme/elgamal",
		"«e.hashToPoint(masking.DiagnosticLabel, input.Encode())»", "&e.getIntervalPoint(input.Interval).point",
	},
	{
		"diagnostic-input", "internal/crypto/scheme/paillier",
		`«append([]byte(masking.DiagnosticLabel+"\x00"), input.Encode()...)»`, "[]byte(encodeInterval(input.Interval))",
	},
	{"bind-scale", "internal/crypto/scheme/masking", "d.computeBinding(«secrets.Scale»)", "scheme.ScaleSeed{}"},
	{"mask", "internal/crypto/scheme/masking", "return «mask», offsets", "group.Zero()"},
	{"bind-interval", "internal/crypto/scheme/elgamal", "AppendUint32(nil, «interval»)", "0"},
	{"bind-interval", "internal/crypto/scheme/paillier", "PutUint32(message[:], «interval»)", "0"},
}

// retireSource replaces the installation of a roster that omits the meter by the effect of Meter.Retire.
const retireSource = `func(step.Time, *keyring.Candidate, []byte, *step.Output) error {
	storage, deletion := s.Store.GetStorage(), s.n.MakeContactRecord()
	for _, key := range storage.List(0, 1<<64-1) {
		deletion.Key, deletion.Value = key, nil
		_ = storage.Commit(deletion)
	}
	s.Store.Stop(s.LoadKey())
	return s.Store.Err()
}`

const selectorSource = `package %s

import ("os"; "slices"; "strings")

func selectMutation[T any](rule string, original, replacement T) T {
	if slices.Contains(strings.Fields(os.Getenv(%q)), rule) {
		return replacement
	}
	return original
}
`

// isRuleRemoved selects the test doubles.
func isRuleRemoved(rule string) bool {
	return slices.Contains(strings.Fields(os.Getenv(removedRulesVariable)), rule)
}

// mutateSources returns the content of the mutated packages, by absolute path.
func mutateSources(t *testing.T) map[string]string {
	sources := map[string]string{}
	for _, mutation := range mutations {
		directory := schemetest.Must(filepath.Abs(filepath.Join("..", "..", "..", mutation.directory)))
		sources[filepath.Join(directory, "select_mutation.go")] = fmt.Sprintf(selectorSource, filepath.Base(directory),
			removedRulesVariable)
		original := strings.NewReplacer("«", "", "»", "").Replace(mutation.pattern)
		mutated := strings.NewReplacer("«", fmt.Sprintf("selectMutation(%q, ", mutation.rule), "»",
			", "+mutation.replacement+")").Replace(mutation.pattern)
		matchCount := 0
		for _, path := range schemetest.Must(filepath.Glob(filepath.Join(directory, "*.go"))) {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			if _, isLoaded := sources[path]; !isLoaded {
				sources[path] = string(schemetest.Must(os.ReadFile(path)))
			}
			matchCount += strings.Count(sources[path], original)
			sources[path] = strings.ReplaceAll(sources[path], original, mutated)
		}
		if matchCount == 0 {
			t.Fatalf("rule %s: %s no longer contains %q: update the pattern in mutations",
				mutation.rule, mutation.directory, original)
		}
	}
	return sources
}

// buildMutatedTests returns the path of this package's test binary with the overlay.
func buildMutatedTests(t *testing.T) string {
	overlayPath, binaryPath := overlaytest.WriteOverlay(t, mutateSources(t)), filepath.Join(t.TempDir(), "mutated.test")
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o",
		binaryPath).CombinedOutput(); err != nil {
		t.Fatalf("build the mutated tests: %v\n%s", err, output)
	}
	return binaryPath
}

// TestAttacksSucceedWithoutTheirRules shows that each attack recovers its secret
// once all of its rules are removed, and fails while any one of them remains.
func TestAttacksSucceedWithoutTheirRules(t *testing.T) {
	binaryPath := buildMutatedTests(t)
	runAttack := func(name string, removedRules []string, isLeakExpected bool) {
		t.Run(name+"/without_"+strings.Join(removedRules, ","), func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), binaryPath, "-test.v", "-test.run", "^TestAttacks$/^"+name+"$")
			command.Env = append(os.Environ(),
				removedRulesVariable+"="+strings.Join(removedRules, " "),
				fmt.Sprint(expectLeakVariable, "=", isLeakExpected))
			if output, err := command.CombinedOutput(); err != nil ||
				!strings.Contains(string(output), "PASS: TestAttacks/"+name) {
				t.Errorf("mutated build: %v\n%s", err, output)
			}
		})
	}
	for _, attack := range attacks {
		runAttack(attack.name, attack.rules, true)
		if len(attack.rules) > 1 {
			for index := range attack.rules {
				runAttack(attack.name, slices.Delete(slices.Clone(attack.rules), index, index+1), false)
			}
		}
	}
}
