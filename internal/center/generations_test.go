package center

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// tryRestore restores into a directory that no node uses.
func (c *cluster) tryRestore(source string, options restore.Options) (*restore.Result, error) {
	nodeConfig := *c.configs[0]
	nodeConfig.DataDirectory = c.tb.TempDir()
	return restore.Run(&nodeConfig, c.newHost(), source, options)
}

// replaceCenter restores and starts the center, and returns an index of it that the archive has.
func (c *cluster) replaceCenter(source string, options restore.Options, tokenName string) uint64 {
	c.destroyCenter()
	schemetest.Must(restore.Run(c.configs[0], c.newHost(), source, options))
	c.startNodes(0, 1, 2)
	c.waitForArchive()
	c.applyChange(newTokenChange(tokenName))
	return c.getArchivedIndex()
}

func (c *cluster) getArchivedIndex() uint64 {
	c.waitForArchive()
	return c.waitForStatus(0, (*rpc.GetStatusResponse).GetReady).ArchivedIndex
}

func (c *cluster) signSecondEpoch() *rpc.ApplyRequest {
	next := centertest.NewSpec(0, 10)
	next.Epoch, next.Version, next.FirstInterval = 2, 2, 110
	return &rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(next)}}
}

func TestUntilRestoresAGenerationThatAnOlderBackupHasFollowed(t *testing.T) {
	c, directory, stopArchive := newArchivedCluster(t)
	file := filepath.Join(t.TempDir(), "center.backup")
	schemetest.Must(c.writeBackup(file))
	earlyIndex := c.getArchivedIndex()
	c.applyChange(c.signSecondEpoch())
	c.publishIntervals(101, 104)
	lastIndex := c.getArchivedIndex()
	c.replaceCenter(file, restore.Options{Stopped: c.newHost().Now()}, "second")
	stopArchive()
	for _, index := range []uint64{earlyIndex, lastIndex} {
		result, err := c.tryRestore(directory, restore.Options{UntilIndex: index})
		if err != nil {
			t.Fatalf("--until %d: %v", index, err)
		}
		if state := result.State; state.CountOutcomes() != 4 || state.GetGroup(0).GetLatestRoster().Version != 2 {
			t.Errorf("--until %d gives %d outcomes and %v, expected 4 and roster version 2", index,
				state.CountOutcomes(), state.GetGroup(0))
		}
	}

	damageFile(t, directory+"/*/*.backup")
	if _, err := c.tryRestore(directory, restore.Options{}); err == nil ||
		!strings.Contains(err.Error(), "--until 1:") || restore.WriteListing(io.Discard, directory) == nil {
		t.Errorf("without a valid snapshot of its generation, the restore returned %v, expected the remedy", err)
	}
}

func TestAnIndexNamesOneState(t *testing.T) {
	t.Parallel()
	c, directory := newPublishingCluster(t), t.TempDir()
	file := filepath.Join(t.TempDir(), "center.backup")
	schemetest.Must(c.writeBackup(file))
	c.startArchive(directory)
	c.waitForArchive()
	// A backup file knows no index of the archive, so its two generations overlap.
	fromFile := restore.Options{Stopped: c.newHost().Now()}
	c.replaceCenter(file, fromFile, "second")
	for number := range 30 { // These exceed the entries that precede a generation's snapshot.
		c.applyChange(newTokenChange(fmt.Sprint("token-", number)))
	}
	shared := c.getArchivedIndex()
	c.setClock(102, 0) // Only the clock orders two restores of one file.
	for index := c.replaceCenter(file, fromFile, "third"); index < shared; index = c.getArchivedIndex() {
		c.applyChange(newTokenChange(fmt.Sprint("token-", index)))
	}
	generations := schemetest.Must(archive.ReadCatalog(directory)).Generations
	if _, err := c.tryRestore(directory, restore.Options{UntilIndex: shared}); err == nil ||
		!strings.Contains(err.Error(), "GENERATION:") {
		t.Errorf("a shared index returned %v, expected a refusal", err)
	}
	second := restore.Options{UntilGeneration: 2, UntilIndex: generations[1].FindLastIndex()}
	if tokens := schemetest.Must(c.tryRestore(directory, second)).RevokedTokens; !hasToken(tokens, "second") {
		t.Errorf("generation 2 has the tokens %v, expected second", tokens)
	}
	first := restore.Options{UntilIndex: generations[0].FindLastIndex()}
	if index := c.replaceCenter(directory, first, "fourth"); index < generations[2].FindLastIndex()+1<<30 {
		t.Errorf("the restored center is at index %d, expected one far above every earlier index", index)
	}
}

func TestArchiveWithoutItsEndIsRefusedUntilTheOperatorAcceptsIt(t *testing.T) {
	c, directory, stopArchive := newArchivedCluster(t)
	change := c.signSecondEpoch()
	c.applyChange(change)
	stopArchive()
	logPath := slices.Max(schemetest.Must(filepath.Glob(directory + "/*/*.log")))
	schemetest.Must(0, os.Truncate(logPath, 0))
	lastIndex := schemetest.Must(archive.ReadCatalog(directory)).Generations[0].FindLastIndex()
	_, err := c.tryRestore(directory, restore.Options{})
	if !errors.Is(err, archive.ErrIncompleteLog) || restore.WriteListing(io.Discard, directory) == nil ||
		!strings.HasSuffix(err.Error(), fmt.Sprint("--until 1:", lastIndex)) {
		t.Fatalf("the restore returned %v, expected it and the listing to report the missing end", err)
	}
	result := schemetest.Must(c.tryRestore(directory, restore.Options{
		UntilGeneration: 1, UntilIndex: lastIndex, SignedFiles: []restore.SignedFile{{
			BuildChange: func(*service.Service) (*rpc.ApplyRequest, error) { return change, nil },
		}},
	}))
	if version := result.State.GetGroup(0).GetLatestRoster().Version; version != 2 || len(result.Warnings) != 1 {
		t.Errorf("the roster has version %d and the warnings are %v, expected 2 and one", version, result.Warnings)
	}
}

func TestRestoreThatFailsAfterItsReplayLeavesNoNode(t *testing.T) {
	t.Parallel()
	c, file := newPublishingCluster(t), filepath.Join(t.TempDir(), "center.backup")
	schemetest.Must(c.writeBackup(file))
	c.destroyCenter()
	now := c.newHost().Now()
	future := restore.Options{Stopped: now.AddDate(1, 0, 0)}
	if _, err := restore.Run(c.configs[0], c.newHost(), file, future); err == nil {
		t.Fatal("a stop in the future was accepted")
	}
	schemetest.Must(restore.Run(c.configs[0], c.newHost(), file, restore.Options{Stopped: now}))
}
