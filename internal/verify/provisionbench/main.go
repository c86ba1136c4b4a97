// Command provisionbench takes a fleet through the real commands, from its registration to a day of swaps and
// rotations. It prints each command's time and peak memory, and the slowest write of a fog node during each apply. It
// fails unless the center ends with exactly the meters of the last export.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

var (
	program           = flag.String("program", "fogsum", "the fogsum program, as an absolute path or in PATH")
	directory         = flag.String("directory", "", "needs 900 bytes a meter; that of an earlier run gets more days")
	neighborhoodCount = flag.Int("neighborhoods", 240, "neighborhoods, of 100 to 900 meters and 500 on average")
	centerCount       = flag.Int("centers", 1, "center nodes")
	dailyProcessors   = flag.Int("processors", 8, "GOMAXPROCS of the commands of the day")
	dayCount          = flag.Int("days", 1, "days of changes")
	isRenewed         = flag.Bool("renewed", false, "first schedule a second epoch everywhere, as in a running fleet")
)

func requireNoError(err error) { schemetest.Must(0, err) }

func main() {
	flag.Parse()
	requireNoError(os.Chdir(*directory))
	requireNoError(os.Setenv("FOGSUM_CONFIG", "deployment/operator-0/config.yaml"))
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	f := newFleet(*neighborhoodCount)
	fmt.Printf("%d meters in %d neighborhoods\n", f.countMeters(), *neighborhoodCount)
	var c *center
	if _, err := os.Stat("deployment"); err != nil {
		c = provisionFleet(ctx, f)
	} else {
		f.loadSwaps()
		c = startCenter(ctx)
		c.findPrimaries()
	}
	requireNoError(os.Setenv("GOMAXPROCS", strconv.Itoa(*dailyProcessors)))
	horizon := 9 // No routine epoch starts within 10 days.
	for range *dayCount {
		horizon = runDay(f, c, horizon)
	}
	c.checkMembers(f)
}

func provisionFleet(ctx context.Context, f *fleet) *center {
	runCommand("", nil, "authority init authority --trial")
	f.loadSwaps()
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(f.writeFirstFiles(writer)) }()
	runCommand("register, from a pipe", reader, "authority register authority /dev/stdin --manufacturer benchmark")
	runCommand("init", nil, fmt.Sprint("init deployment --meters meters.csv --substations substations.csv --from 40h "+
		"--root authority/root.yaml --center-count ", *centerCount))
	signProposal("the first rosters", "deployment/initial.proposal")
	for node := range *centerCount {
		runCommand("", nil, fmt.Sprintf("center bootstrap --config deployment/center-%d/config.yaml", node))
	}
	c := startCenter(ctx)
	runCommand("apply the first rosters", nil, "roster apply signed --timeout 10m")
	requireNoError(os.Remove("signed"))
	if c.findPrimaries(); *isRenewed {
		c.uploadEpochKeys(f, f.listNeighborhoods())
		runCommand("renew all", nil, "roster renew --from 48h --within-days 50 --output proposal")
		signProposal("all renewals", "proposal")
		c.applySigned("all renewals")
	}
	return c
}

// runDay swaps 500 of every 2.4 million meters, and renews the neighborhoods of the next days that have any due, up to
// at least a thirtieth of them. It returns the last of those days.
func runDay(f *fleet, c *center, horizon int) int {
	var dueIDs []string
	for ; 33*len(dueIDs) < *neighborhoodCount && horizon < 90; horizon++ {
		dueIDs = nil
		output := runCommand("", nil, fmt.Sprint("roster renew --from 48h --output proposal --within-days ", horizon+1))
		for _, match := range regexp.MustCompile(`postponed: neighborhood "(\w+)"`).FindAllStringSubmatch(output, -1) {
			dueIDs = append(dueIDs, match[1])
		}
	}
	swappedIDs := f.swapMeters(max(f.countMeters()/4800, 1))
	c.uploadEpochKeys(f, append(dueIDs, swappedIDs...))
	fmt.Printf("A day: %d swaps, %d renewals\n", len(swappedIDs), len(dueIDs))
	runCommand("register a day's meters", nil, "authority register authority records.csv --manufacturer benchmark")
	runCommand("sync", nil, fmt.Sprint("roster sync meters.csv --from 48h --output proposal --within-days ", horizon))
	signProposal("a day's changes", "proposal")
	c.applySigned("a day's changes")
	return horizon
}

func signProposal(name, path string) {
	output := runCommand("sign "+name, nil, "authority sign authority "+path+" --output signed --yes")
	fmt.Print("  ", regexp.MustCompile(`Rosters: .*?\)`).FindString(output))
	for _, file := range []string{path, "signed", "authority/archive"} {
		fmt.Printf("; %s: %d MB", file, schemetest.Must(os.Stat(file)).Size()/1e6)
	}
	fmt.Println()
	requireNoError(os.Remove(path))
}

// runCommand returns the output of the program, and prints its figures unless name is "".
func runCommand(name string, input io.Reader, arguments string) string {
	command, start := exec.Command(*program, strings.Fields(arguments)...), time.Now()
	command.Stdin = input
	output, err := command.CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("%s: %v\n%s", arguments, err, output[max(len(output)-2000, 0):]))
	}
	// The peak is at least this process's own memory, which the child has until its exec.
	if state := command.ProcessState; name != "" {
		usage, _ := state.SysUsage().(*syscall.Rusage)
		fmt.Printf("%s: %.1f s, %.1f s of CPU time, %d MB\n", name, time.Since(start).Seconds(),
			(state.UserTime() + state.SystemTime()).Seconds(), usage.Maxrss*1024/1e6)
	}
	return string(output)
}
