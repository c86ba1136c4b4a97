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
// (closing-mask, durable-storage, collusion-bound) have test doubles instead.
var mutations = []struct{ rule, directory, pattern, replacement string }{
	{"answer-once", "meter", "«m.storage.Get(kindAnswer.makeKey(uint64(request.Interval)))»", "nil"},
	{
		"answer-across-epochs", "meter", "kindAnswer.makeKey(«uint64(request.Interval)»)",
		"e.getID()<<32 | uint64(request.Interval)",
	},
	{"persist-before-answer", "meter", "return record, «m.commitChanges(changes...)»", "nil"},
	{
		"evict-by-count", "meter", "«m.holder.answerCount < deployment.RetainedIntervals»",
		"m.holder.answerCount == 0 || uint64(request.Interval) < listIDs(m.storage, " +
			"kindAnswer)[0]+deployment.RetainedIntervals",
	},
	{"eviction-mark", "meter", "if «interval < firstRetained»", "false"},
	{"durable-eviction-mark", "meter", "makeIntegerRecord(«kindEvictionMark»,", "0"},
	{"report-once", "meter", "m.findReading(«reading.Interval»)", "0"},
	{"report-once", "meter", "isRecorded := m.findReading(«h.interval»)", "0"},
	{"full-duration", "meter", "«reading.Duration < length-tolerance»", "false"},
	{"expiry-at-install", "meter", "«end <= e.header.ExpiryInterval»", "false"},
	{
		"expiry-by-timer", "meter", "«m.hasPassed(candidate.header.ExpiryInterval)»",
		"len(m.pending) > 0 && m.pending[0].interval >= candidate.header.ExpiryInterval",
	},
	{"roster-validity", "meter", "«m.isNearRoster(h.interval)»", "true"},
	{"gate-ignores-energy", "meter", "«g.coversSameTime(earlier, &h)»", "earlier.wh == h.wh"},
	{
		"absence-erases-nothing", "meter", "«m.installCandidate»(now, n, nil, out)",
		"func(Time, *neighborhood, []byte, *Output) error { return m.Retire() }",
	},
	{"revocation", "meter", "«header.certificateRank < minRank»", "false"},
	{
		"late-key-signature", "meter", "«e.header.VerifyLateKey(m.deployment, e.members.Signers[late.Slot], late)»",
		"nil",
	},
	{"route-key-order", "meter", "case «route.KeySerial == n.route.KeySerial»:", "true"},
	{"route-key-serial", "meter", "if «serial == route.KeySerial» ||", "true"},
	{"route-of-previous-key", "meter", "return «route.KeySerial == n.getRosterKeySerial()» &&", "true"},
	{"certificate-order", "meter", "«len(contradicted) == 0 && !isNewCertificate»", "true"},
	{
		"center-certificate-order", "internal/protocol/roster",
		"«r.Certificate.GetRank() < next.Certificate.GetRank()»", "false",
	},
	{"unverified-route", "meter", "«m.verifyRoute(n.route, true) != nil»", "false"},
	{"evict-recorded-only", "meter", "«m.findReadingsEnd()»", "noEnd"},
	{"successor-root", "meter", "case «successor != nil» &&", "false"},
	{"version-per-epoch", "meter", "return «held.header.Version»", "n.rosterVersion"},
	{"earlier-epoch", "meter", "else if «n.findLaterEpoch(epochNumber) != nil»", "false"},
	{"key-lifetime", "meter", "«outlastsKey(longest, candidate.sharedKeyOrigin)»", "false"},
	{"root-in-epoch-key", "internal/protocol/identity", "d.ID, «rootID[:]»", "nil"},
	{"newcomer-seats", "internal/protocol/roster", "«newcomers.Contains(slot)»", "false"},
	{"erasure", "meter", "«m.findExpiredEpoch()»", "nil"},
	{"fresh-epoch-key", "meter", "kindNextKey.makeKey(0), Value: «key»", "m.key.Bytes()"},
	{"spend-key-once", "meter", "other.sync != nil && «other.sync.candidate != nil»", "false"},
	{"unused-key-expiry", "meter", "«m.countUptimeIntervals() < int64(expiry)»", "true"},
	{"sign-next-key-last", "meter", "«n.canSignNextKey(s.manifest.NextKeyEpoch)»", "true"},
	{"purge", "meter", "«change.Purge»", "false"},
	{"supply", "meter", "«reading.Outage > reading.Duration/2»", "false"},
	{"stated-duration", "internal/meterinput", "«len(fields) == durationIndex»", "false"},
	{"stated-outage", "internal/meterinput", "} else if «len(fields) <= outageIndex» {", "false"},
	{
		"raw-timer", "internal/meterinput", "«end.readAt-start.readAt»",
		"end.Time.Sub(start.Time)",
	},
	{"monotonic-counter", "meter", "«slices.Equal(stored, encodeCounter(value))»", "true"},
	{"conclusive-fence", "internal/center/ledger", "«record.Status != outcome.Published» &&", "false"},
	{"spare-response", "internal/fog/recovery", "«s.config.Threshold+1»", "s.config.Threshold"},
	{"attested-root", "internal/protocol/identity", "«r.Root != root»", "false"},
	{"prime-order-subgroup", "internal/protocol/roster", "«member.Key.CheckSubgroup()»", "nil"},
	{"highest-version", "meter", "«header.Version <= n.getKnownVersion(header.Epoch)»", "false"},
	{"successor", "meter", "«roster.CheckHeaderSuccessor(&held.header.Header, &header.Header)»", "nil"},
	{"derive-once", "meter", "e.getID(), «e.slot == noSlot»", "true"},
	{"derive-once", "meter", "e.listEpochKeys(), «m.storage.Get(key)»", "nil"},
	{"derive-once", "meter", "«held.encoded[:keys.Size*held.header.MemberCount]»", "nil"},
	{"roster-signature", "meter", "«signed.Verify(m.deployment)»", "nil"},
	{"expiry-at-use", "internal/protocol/roster", "«interval < h.ExpiryInterval»", "true"},
	{"committee-hash", "internal/protocol/roster", "«hashCommittee(committee) != h.CommitteeHash»", "false"},
	{"peers-hash", "internal/protocol/roster", "«hashPeers(encoded) != h.PeersHash»", "false"},
	{"two-thirds-threshold", "internal/protocol/roster", "«2*committeeSize/3» + 1", "committeeSize/2"},
	{"minimum-count", "internal/protocol/roster", "max(floorMinIncluded, «l.MinIncluded»,", "1"},
	{"minimum-count", "internal/protocol/roster", "max(«floorMinIncluded»,", "1"},
	{"dropout-limit", "internal/protocol/roster", "enrolledCount*«l.MaxMissingPermille»", "1000"},
	{"bind-epoch", "internal/protocol/roster", "AppendUint16(message, «h.Epoch»)", "0"},
	{
		"bind-neighborhood", "internal/protocol/roster", "labelMessage(contextLabel, deploymentID), «h.Neighborhood»",
		"0",
	},
	{"confirm-same-set", "meter", "err != nil || «!bytes.HasPrefix(record, setHash[:])»", "false"},
	{"confirm-same-value", "meter", "«!bytes.Equal(value, record[sha256.Size:])»", "false"},
	{"prove-own-report", "meter", "«!m.hasEncrypted(e, input.Interval)»", "false"},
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
