package privacytest

import (
	"math"
	"os"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// attackFunc returns what the operator recovered, or nil, and the true secret.
type attackFunc func(*fixture) (recovered *int64, secret int64)

// attacks lists each attack with the rules that stop it. Any one of them suffices.
var attacks = []struct {
	name  string
	run   attackFunc
	rules []string
}{
	{"single_report", decryptSingleReport, []string{"mask"}},
	{"late_report", useLateReport, []string{"closing-mask"}},
	{"second_set", requestSecondSet(func(*epoch) {}), []string{"answer-once"}},
	{"second_set_after_reboot", requestSecondSet(rebootAllMeters), []string{"durable-storage"}},
	{"second_set_after_power_cut", cutPowerDuringAnswer, []string{"persist-before-answer"}},
	{"second_set_after_clock_jump", requestSecondSet(jumpClock), []string{"evict-by-count", "eviction-mark"}},
	{"second_set_after_eviction", requestSecondSet(evictAnswers), []string{"eviction-mark"}},
	{
		"second_set_after_eviction_and_reboot", requestSecondSet(evictAnswersAndReboot),
		[]string{"durable-eviction-mark"},
	},
	{"split_committee", splitCommittee, []string{"two-thirds-threshold"}},
	{"split_committee_at_collusion_bound", splitCommittee, []string{"collusion-bound"}},
	{"set_of_one", requestSmallSet(1, 10), []string{"minimum-count", "dropout-limit"}},
	{"set_of_four", requestSmallSet(4, 4), []string{"minimum-count"}},
	{"set_over_dropout_limit", requestSmallSet(17, 19), []string{"dropout-limit"}},
	{"label_of_three_phase_homes", fillLabelWithThreePhaseHomes, []string{"whole-reading"}},
	{"label_of_five", buildSmallLabel, []string{"label-size", "label-minimum-count"}},
	{"label_over_dropout_limit", requestLabelOverDropoutLimit, []string{"label-dropout-limit"}},
	{"mixed_layouts", mixLayouts, []string{"label-threshold"}},
	{"mixed_layouts_at_collusion_bound", mixLayouts, []string{"label-collusion-bound"}},
	{"difference_of_two_points", subtractPoints, []string{"point-binds-quantity"}},
	{"difference_of_two_openings", subtractOpenings, []string{"input-binds-quantity"}},
	{"reactive_energy_among_zeros", surroundWithActiveOnlyMeters, []string{"no-substituted-varh"}},
	{"second_set_for_reactive_energy", requestSecondReactiveSet, []string{"answer-once"}},
	{"second_report_after_reboot", requestSecondReport(rebootAllMeters), []string{"report-once"}},
	{"second_report_after_eviction", requestSecondReport(evictReadings), []string{"durable-eviction-mark"}},
	{"equal_readings_under_one_label", compareTwoReadings, []string{"gate-ignores-energy"}},
	{"short_interval", stepClocksThroughInterval, []string{"full-duration"}},
	{"clock_steps_with_lines", shortenLines(""), []string{"stated-duration", "stated-outage"}},
	{"blackout_with_lines", shortenLines(",900"), []string{"stated-outage"}},
	{"clock_steps_with_telegrams", stepP1Clocks, []string{"raw-timer"}},
	{"different_scale", grantDifferentScale, []string{"bind-scale"}},
	{"diagnosis_at_an_interval", substituteInterval, []string{"diagnostic-input"}},
	{"confirmation_of_second_set", confirmSecondSet, []string{"confirm-same-set", "confirm-same-value"}},
	{"proof_for_two_challenges", openForTwoChallenges, []string{"input-binds-nonce"}},
	{"proof_for_two_intervals", openForTwoIntervals, []string{"input-binds-interval"}},
	{"wrong_repaired_offsets", recordWrongOffsets, []string{"tested-offsets"}},
	{"reading_out_of_range", proveReadingOutOfRange, []string{"range-proof"}},
	{"proof_in_another_neighborhood", proveInAnotherNeighborhood, []string{"prove-own-report"}},
	{"forged_roster", forgeRoster, []string{"roster-signature"}},
	{"expired_roster_delivered", useExpiredRoster(targetInterval), []string{"expiry-at-use"}},
	{"expired_roster_with_clock_set_back", useExpiredRosterWithClockSetBack, []string{"expiry-at-install"}},
	{"expired_roster_retained", useExpiredRoster(firstInterval - 1), []string{"expiry-at-use"}},
	{"rolled_back_roster", rollBackRoster, []string{"highest-version", "successor"}},
	{"amended_committee", amendCommittee, []string{"successor", "derive-once"}},
	{"substituted_committee", substituteCommittee, []string{"committee-hash"}},
	{"substituted_members", substituteMembers, []string{"peers-hash"}},
	{"replay_across_intervals", replayAcrossIntervals, []string{"bind-interval"}},
	{
		"replay_across_epochs", switchRoster(homeNeighborhood),
		[]string{"answer-across-epochs", "bind-epoch", "fresh-epoch-key"},
	},
	{
		"replay_across_neighborhoods", switchRoster(2),
		[]string{"answer-across-epochs", "bind-neighborhood", "fresh-epoch-key"},
	},
	{"second_total_in_another_epoch", switchRoster(homeNeighborhood), []string{"answer-across-epochs", "report-once"}},
	{"second_total_in_another_neighborhood", switchRoster(2), []string{"answer-across-epochs", "report-once"}},
	{"revoked_authority_key", useRevokedKey, []string{"revocation"}},
	{"route_of_replaced_center_key", blockRoutesUntilRotation, []string{"route-key-order"}},
	{"route_of_revoked_center_key", blockConfiguredRoute(0), []string{"route-key-order"}},
	{"route_with_future_key_serial", blockConfiguredRoute(math.MaxUint16), []string{"route-key-serial"}},
	{"route_after_key_rotation", replaceRouteAfterRotation, []string{"route-of-previous-key"}},
	{"stolen_key_signs_last_epoch", blockSuccessors(forgeLastEpoch), []string{"certificate-order"}},
	{"stolen_key_signs_next_epoch", blockSuccessors(forgeNextEpoch), []string{"certificate-order"}},
	{"stolen_key_signs_last_version", blockSuccessors(forgeLastVersion), []string{"certificate-order"}},
	{"stolen_key_signs_future_time", blockSuccessors(forgeFutureTime), []string{"evict-recorded-only"}},
	{"route_of_forged_center_key", blockRoutesByForgedRoster, []string{"unverified-route"}},
	{"center_holds_last_version", blockCenter(applyLastVersion), []string{"center-certificate-order"}},
	{"center_holds_last_epoch", blockCenter(applyLastEpoch), []string{"center-certificate-order"}},
	{"center_holds_next_epochs", blockCenter(applyNextEpochs), []string{"center-certificate-order"}},
	{"center_holds_closure", blockCenter(applyClosure), []string{"center-certificate-order"}},
	{"center_holds_forgery_until_keys_expire", outlastEpochKeys, []string{"center-certificate-order"}},
	{"first_root_after_handover", useFirstRoot(certifyHighestSerial), []string{"revocation", "successor-root"}},
	{"second_handover", useFirstRoot(handOverAgain), []string{"successor-root"}},
	{"skipped_amendment", skipAmendment, []string{"version-per-epoch"}},
	{"skipped_epoch", skipEpoch, []string{"earlier-epoch"}},
	{"epoch_key_prolonged", prolongEpochKeys, []string{"key-lifetime"}},
	{"hidden_wrong_root_after_upgrade", hideWrongRootOfUpgradedMeter, []string{"root-in-epoch-key"}},
	{"committee_of_newcomers", doubleWithSpareMeters, []string{"newcomer-seats"}},
	{"forged_late_keys", forgeLateKeys, []string{"late-key-signature"}},
	{"seized_state", seizeAllState, []string{"erasure"}},
	{"seized_long_term_keys", seizeAllState, []string{"fresh-epoch-key"}},
	{"seized_deleted_values", seizeAllState, []string{"purge"}},
	{"total_withheld_by_a_follower", withholdAsFollower, []string{"conclusive-fence"}},
	{"total_shifted_by_one_holder", shiftTotalAsHolder, []string{"spare-response"}},
	{"one_key_in_two_neighborhoods", interleaveSyncs, []string{"spend-key-once"}},
	{"epoch_withheld_from_holders", withholdEpochFromHolders, []string{"unused-key-expiry"}},
	{"key_signed_before_any_roster", presignKeys(hideRoster), []string{"sign-next-key-last"}},
	{"key_signed_after_false_omission", presignKeys(hideMembers), []string{"sign-next-key-last"}},
	{"hidden_wrong_root", hideWrongRoot, []string{"attested-root"}},
	{"eight_identities", enrollAliases, []string{"prime-order-subgroup"}},
	{"lagging_clock_and_blackout", lagClockBehindBlackout, []string{"supply"}},
	{"restored_state_file", restoreStateFile, []string{"monotonic-counter"}},
	{"future_reading", blockRostersByFutureReading, []string{"roster-validity", "expiry-by-timer"}},
	{"new_meter_disabled", disableNewMeter, []string{"absence-erases-nothing"}},
}

// TestAttacks expects every attack to fail. TestAttacksSucceedWithoutTheirRules
// runs it again in a mutated build, with expectLeakVariable set.
func TestAttacks(t *testing.T) {
	isLeakExpected := os.Getenv(expectLeakVariable) == "true"
	for _, attack := range attacks {
		t.Run(attack.name, func(t *testing.T) {
			t.Parallel()
			schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
				switch recovered, secret := attack.run(newFixture(t, id)); {
				case recovered == nil && isLeakExpected:
					t.Errorf("operator recovered nothing, expected the secret %d", secret)
				case recovered != nil && (!isLeakExpected || *recovered != secret):
					t.Errorf("operator recovered %d, and the secret is %d", *recovered, secret)
				}
			})
		})
	}
}
