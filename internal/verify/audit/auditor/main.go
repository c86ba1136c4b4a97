// Command auditor runs scenarios on real clusters, records a client history of
// each, and checks both records with package audit. From the repository's root:
//
//	go run ./internal/verify/audit/auditor scenarios/audit/*.yaml
//
// An argument that is a directory is checked as the record of an earlier run.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/verify/audit"
)

const (
	// A scenario or directory whose name has failoverPrefix must meet maxFailoverDelayMs.
	failoverPrefix     = "failover-"
	maxFailoverDelayMs = 3000
	maxPrintedPerKind  = 12
	// startPeriod keeps the key setups of parallel runs apart.
	startPeriod = 4 * time.Second
)

var (
	executable      = flag.String("fogsum", "", "path of the fogsum binary (default: build ./cmd/fogsum)")
	outputDirectory = flag.String("output", "", "directory for the records and logs (default: a new temporary one)")
	schemeNames     = flag.String("schemes", "elgamal,paillier",
		"schemes with which to run each scenario that names none")
	parallelCount = flag.Int("parallel", 6, "number of clusters that run at once")
	seedOffset    = flag.Int("seed-offset", 0, "number to add to each scenario's seed")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := auditPaths(ctx, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "auditor:", err)
		os.Exit(1)
	}
}

func auditPaths(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return errors.New("expected scenario files or record directories as arguments")
	}
	var runs errgroup.Group
	runs.SetLimit(max(*parallelCount, 1))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			runs.Go(func() error { return checkDirectory(path, nil) })
			continue
		}
		scenario, err := loadScenario(path)
		if err := errors.Join(err, applyFlagDefaults(ctx)); err != nil {
			return errors.Join(err, runs.Wait())
		}
		for scheme := range strings.SplitSeq(cmp.Or(scenario.Scheme, *schemeNames), ",") {
			directory := filepath.Join(*outputDirectory, strings.TrimSuffix(filepath.Base(path), ".yaml")+"-"+scheme)
			runs.Go(func() error { return checkDirectory(directory, runScenario(ctx, scenario, scheme, directory)) })
			select {
			case <-time.After(startPeriod):
			case <-ctx.Done():
				return errors.Join(ctx.Err(), runs.Wait())
			}
		}
	}
	return runs.Wait()
}

// applyFlagDefaults creates the output directory and the binary, unless they are set.
func applyFlagDefaults(ctx context.Context) (err error) {
	if *outputDirectory == "" {
		if *outputDirectory, err = os.MkdirTemp("", "fogsum-audit-"); err != nil {
			return err
		}
	}
	if *executable == "" {
		if *executable, err = filepath.Abs(filepath.Join(*outputDirectory, "fogsum")); err != nil {
			return err
		}
		output, err := exec.CommandContext(ctx, "go", "build", "-o", *executable, "./cmd/fogsum").CombinedOutput()
		if err != nil {
			return fmt.Errorf("go build: %w: %s", err, output)
		}
	}
	return nil
}

// checkDirectory prints the verdict on one run, which fails also if runErr is not nil.
func checkDirectory(directory string, runErr error) error {
	record, err := audit.LoadRecord(directory)
	if err != nil {
		fmt.Printf("FAIL %s\n  %v\n", directory, errors.Join(runErr, err))
		return fmt.Errorf("%s has no complete record", directory)
	}
	var options audit.Options
	if strings.HasPrefix(filepath.Base(directory), failoverPrefix) {
		options.MaxAddedMs = maxFailoverDelayMs
	}
	report := audit.Check(record, options)
	text := fmt.Sprintf("%s\n  figures %v\n  coverage %v\n", directory, report.Figures, report.Coverage)
	countsByKind := map[string]int{}
	for _, violation := range report.Violations {
		if countsByKind[violation.Kind]++; countsByKind[violation.Kind] <= maxPrintedPerKind {
			text += fmt.Sprintf("  %s: %s\n", violation.Kind, violation.Detail)
		}
	}
	if len(countsByKind) > 0 {
		runErr = errors.Join(fmt.Errorf("violations %v", countsByKind), runErr)
	}
	if runErr != nil {
		fmt.Printf("FAIL %s  %v\n", text, runErr)
		return fmt.Errorf("%s is the first run that failed", directory)
	}
	fmt.Print("ok   " + text)
	return nil
}
