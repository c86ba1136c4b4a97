//go:build linux

package operationstest

import "testing"

// The script runs no meter, because a stub replaces fogsum.
func TestTrialMeterWithAnOldKeygenHasFutureReadings(test *testing.T) {
	newTrial(test).runScript(`
mkdir -p stub deployment meters/m-1
ln -s "$(type -P true)" stub/fogsum
echo 'interval: 6s' >deployment/deployment.yaml
touch -d '1 day ago' meters/m-1
start_seconds=$EPOCHSECONDS
PATH=$PWD/stub:$PATH fogsum-trial meters elm.route m-1
(($(date -d "$(tail -n 1 meters/m-1.csv | cut -d, -f1)" +%s) > start_seconds + 719 * 6))
(($(wc -l <meters/m-1.csv) == 1 + 2 * 720))`)
}
