//go:build linux

package operationstest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const conformanceDirectory = repositoryRoot + "/conformance"

func requirePython(t *testing.T) {
	t.Helper()
	err := exec.Command("python3", "-c", "import sys; sys.exit(sys.version_info < (3, 10))").Run()
	if err == nil {
		return
	}
	stop := t.Skipf
	if os.Getenv("CI") == "true" {
		stop = t.Fatalf
	}
	stop("the conformance meter needs python3, version 3.10 or later: %v", err)
}

func TestConformanceVectors(t *testing.T) {
	requirePython(t)
	output, err := exec.Command("python3", "-B", "-m", "unittest", "discover", conformanceDirectory).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestConformanceMeter(test *testing.T) { runConformanceMeter(test, "") }

func TestConformanceMeterWithReactiveEnergy(test *testing.T) {
	t, output := runConformanceMeter(test, "8388608")
	const expectedWarning = "without reactive energy, because they need the scheme elgamal"
	if !strings.Contains(output, expectedWarning) {
		t.Errorf("the output lacks %q:\n%s", expectedWarning, output)
	}
	if total := t.readExport("elgamal.jsonl")[0]; total.TotalVarh == nil || *total.TotalVarh != 8388608-6*250 ||
		*total.PowerFactor != 0.7069 {
		t.Errorf("the first total is %+v, expected %d varh and a power factor of 0.7069", total, 8388608-6*250)
	}
	if total := t.readExport("paillier.jsonl")[0]; total.TotalVarh != nil {
		t.Errorf("the second total has %d varh, expected none", *total.TotalVarh)
	}
}

// runConformanceMeter runs both schemes, and checks their totals. pythonVarh is empty without reactive energy.
func runConformanceMeter(test *testing.T, pythonVarh string) (t *trial, output string) {
	requirePython(test)
	t = newTrial(test)
	directory, err := filepath.Abs(conformanceDirectory)
	if err != nil {
		t.Fatal(err)
	}
	output = t.runScript(fmt.Sprintf("CONFORMANCE_DIRECTORY=%q PYTHON_VARH=%q\n%s%s", directory, pythonVarh,
		t.readFile("testdata/single-neighborhood.sh"), t.readFile("testdata/conformance.sh")))
	const expectedEvents = `(?s)set_up 1 elgamal\n.*set_up 2 paillier\n.*answered `
	if !regexp.MustCompile(expectedEvents).MatchString(output) {
		t.Errorf("the output has no match for %q:\n%s", expectedEvents, output)
	}
	for name, expectedWh := range map[string]int64{"elgamal.jsonl": 6000 - 8388608, "paillier.jsonl": 6000 + 123457} {
		totals := t.readExport(name)
		if len(totals) != 1 || totals[0].TotalWh == nil || *totals[0].TotalWh != expectedWh ||
			!slices.Contains(totals[0].Included, "python") {
			t.Errorf("%s is %s, expected one total of %d Wh that includes meter python",
				name, t.readFile(filepath.Join(t.directory, name)), expectedWh)
		}
	}
	return t, output
}
