package segment_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

const (
	recordCount = 150
	footerBytes = 53
)

func makeRecord(index int) (key, value []byte) {
	value = make([]byte, 60)
	schemetest.Must(rand.NewChaCha8([32]byte{byte(index)}).Read(value))
	return fmt.Appendf(nil, "key-%04d", index), value
}

func addRecords(add segment.AddFunc) error {
	for index := range recordCount {
		if err := add(makeRecord(index)); err != nil {
			return err
		}
	}
	return nil
}

func readFile(store *segment.Store, digest segment.Digest) []byte {
	var content bytes.Buffer
	return schemetest.Must(&content, store.CopyTo(digest, &content)).Bytes()
}

func overwriteFile(fileSystem vfs.FS, path string, content []byte) {
	file := schemetest.Must(fileSystem.Create(path, vfs.WriteCategoryUnspecified))
	schemetest.Must(file.Write(bytes.Clone(content)))
	schemetest.Must(0, file.Close())
}

// readEveryRecord fails the test if a read succeeds with a wrong result.
func readEveryRecord(t *testing.T, store *segment.Store, digest segment.Digest) error {
	table, err := store.OpenSegment(digest[:])
	if err != nil {
		return err
	}
	defer table.Close()
	var failures error
	for index := 0; index < recordCount; index += 70 {
		key, expected := makeRecord(index)
		value, found, err := table.Get(key)
		if failures = errors.Join(failures, err); err == nil && (!found || !bytes.Equal(value, expected)) {
			t.Fatalf("%s is %x, expected %x or an error", key, value, expected)
		}
	}
	visitedCount := 0
	if err = table.Scan(nil, nil, func(_, _ []byte) bool { visitedCount++; return true }); err == nil &&
		visitedCount != recordCount {
		t.Fatalf("a scan has %d records, expected %d or an error", visitedCount, recordCount)
	}
	return errors.Join(failures, err)
}

func TestNoDamageGivesAWrongRecord(t *testing.T) {
	fileSystem := vfs.NewMem()
	original := segment.NewStore(fileSystem, "")
	digest := schemetest.Must(original.Write(addRecords, segment.Unpaced))
	content := readFile(original, digest)
	detectedCount := 0
	check := func(damaged []byte) {
		store := segment.NewStore(fileSystem, "")
		overwriteFile(fileSystem, store.GetPath(digest), damaged)
		readErr := readEveryRecord(t, store, digest)
		if readErr != nil && (!errors.Is(readErr, segment.ErrDamaged) || store.HasIntact(digest)) {
			t.Fatalf("a read failed with %v, expected ErrDamaged and a mark", readErr)
		}
		if verifyErr := store.Verify(digest, segment.Unpaced); (verifyErr == nil) != (readErr == nil) {
			t.Fatalf("Verify returned %v, and the reads %v", verifyErr, readErr)
		} else if verifyErr != nil {
			detectedCount++
		}
	}
	// Pebble searches a damaged block for the flipped bit, which is slow, so this is a sample.
	for offset := range content {
		if offset%997 == 0 || offset > len(content)-1000 && offset%3 == 0 {
			damaged := bytes.Clone(content)
			damaged[offset] ^= 1 << (offset % 8)
			check(damaged)
			check(content[:offset])
		}
	}
	// The footer has no checksum.
	for bit := range 8 * footerBytes {
		check(flipBit(content, len(content)-1-bit/8, bit%8))
	}
	if detectedCount < 600 {
		t.Errorf("%d damaged files were detected, expected nearly all", detectedCount)
	}
}

func TestFetchSkipsDamagedAndForeignFiles(t *testing.T) {
	fileSystem := vfs.NewMem()
	source, target := segment.NewStore(fileSystem, "source"), segment.NewStore(fileSystem, "target")
	digest := schemetest.Must(source.Write(addRecords, segment.Unpaced))
	other := schemetest.Must(source.Write(func(add segment.AddFunc) error { return add(makeRecord(0)) },
		segment.Unpaced))
	sources := []segment.Source{
		target.CopyTo,
		func(_ segment.Digest, output io.Writer) error { return source.CopyTo(other, output) },
		func(_ segment.Digest, output io.Writer) error {
			_, err := output.Write(readFile(source, digest)[1:])
			return err
		},
	}
	if err := target.Fetch(digest, sources, segment.Unpaced); err == nil || target.HasIntact(digest) {
		t.Fatalf("Fetch returned %v, expected an error and no file", err)
	}
	if err := errors.Join(target.Fetch(digest, append(sources, source.CopyTo), segment.Unpaced),
		readEveryRecord(t, target, digest)); err != nil {
		t.Fatal(err)
	}
	if names := schemetest.Must(fileSystem.List("target/segments")); len(names) != 1 {
		t.Errorf("the directory has %q, expected one file", names)
	}
}

func TestFileOfAnotherSegmentIsDamaged(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := segment.NewStore(fileSystem, "")
	digest := schemetest.Must(store.Write(addRecords, segment.Unpaced))
	other := schemetest.Must(store.Write(func(add segment.AddFunc) error { return add(makeRecord(0)) },
		segment.Unpaced))
	overwriteFile(fileSystem, store.GetPath(digest), readFile(store, other))
	if err := readEveryRecord(t, store, digest); !errors.Is(err, segment.ErrDamaged) || store.HasIntact(digest) {
		t.Fatalf("a read returned %v, expected ErrDamaged and a mark", err)
	}
}

func TestFetchAcceptsAFileThatAnOperatorHasReplaced(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := segment.NewStore(fileSystem, "")
	digest := schemetest.Must(store.Write(addRecords, segment.Unpaced))
	content, sources := readFile(store, digest), []segment.Source{segment.NewStore(fileSystem, "peer").CopyTo}
	overwriteFile(fileSystem, store.GetPath(digest), content[:len(content)/2])
	if readEveryRecord(t, store, digest) == nil || store.Fetch(digest, sources, segment.Unpaced) == nil ||
		store.HasIntact(digest) {
		t.Fatal("a truncated file was accepted")
	}
	overwriteFile(fileSystem, store.GetPath(digest), content)
	if err := store.Fetch(digest, sources, segment.Unpaced); err != nil || !store.HasIntact(digest) {
		t.Fatalf("Fetch returned %v, expected nil and an intact file", err)
	}
}

// Each operation of the file system fails in turn, and is also the moment of a power loss.
func TestFileIsWholeOrAbsentAfterAnyFailure(t *testing.T) {
	digest := schemetest.Must(segment.NewStore(vfs.NewMem(), "").Write(addRecords, segment.Unpaced))
	checkCrash := func(fileSystem *vfs.MemFS, isRequired bool) {
		for _, percent := range []int{0, 50, 100} {
			store := segment.NewStore(fileSystem.CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 2)),
			}), "")
			if err := errors.Join(store.DeletePartial(), store.Verify(digest, segment.Unpaced)); err != nil &&
				(isRequired || !errors.Is(err, segment.ErrMissing)) {
				t.Fatalf("after a power loss that keeps %d%%: %v", percent, err)
			}
		}
	}
	for failedIndex, hasFailed := 0, true; hasFailed; failedIndex++ {
		fileSystem, operationCount := vfs.NewCrashableMem(), 0
		store := segment.NewStore(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount-1 != failedIndex {
				return nil
			}
			checkCrash(fileSystem, false)
			return errorfs.ErrInjected
		})), "")
		_, err := store.Write(addRecords, segment.Unpaced)
		checkCrash(fileSystem, err == nil)
		if hasFailed = operationCount > failedIndex; !hasFailed && (err != nil || failedIndex < 10) {
			t.Fatalf("a write of %d operations without a fault returned %v", operationCount, err)
		}
	}
}
