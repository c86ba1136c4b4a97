//go:build linux

package operationstest

import "testing"

func TestOfflineBackupRestoresTheCenter(test *testing.T) {
	t := newTrial(test)
	t.Log(t.runScript(string(t.readFile("testdata/offline-backup.sh"))))
}
