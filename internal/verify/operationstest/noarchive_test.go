//go:build linux

package operationstest

import "testing"

// After the backup, a meter is quarantined, and every center node loses the segments of the later totals.
func TestBackupAndFogCopiesReturnLostSegmentsAndAQuarantine(test *testing.T) {
	t := newTrial(test)
	t.runScript("fogsum authority init authority --trial\n" + string(t.readFile("testdata/two-schemes.sh")) + `
echo "$start_time" >start-time
fogsum status | grep 'No archive follows the center'
fogsum backup create center.backup
fogsum history set --segment-size 24s --yes`)
	t.restartWithFlippedKeyBit("oak")
	t.runOperatorScript("until fogsum explain oak latest | grep 'Quarantined meters'; do sleep 0.5; done")
	t.waitForPublishedTotal("oak", 9)
	t.Log(t.runOperatorScript(string(t.readFile("testdata/lost-segments.sh"))))
}
