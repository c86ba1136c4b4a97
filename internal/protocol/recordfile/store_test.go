package recordfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestLargeChangesSpillWithoutAName(t *testing.T) {
	const recordCount = maxBufferedSize>>20 + 3
	requireNoError := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	makeRecord := func(key uint64) []byte { return bytes.Repeat([]byte{byte(key)}, 1<<20) }
	directory, firstLine := t.TempDir(), []byte("test\n")
	original := NewStore(directory)
	defer original.Close()
	changed := original.Clone()
	for key := range uint64(recordCount) {
		requireNoError(changed.Put(key, makeRecord(key)))
	}
	names, err := os.ReadDir(directory)
	if requireNoError(err); len(names) > 0 || original.files.scratchSize != 3<<20 || len(original.ListKeys()) > 0 {
		t.Fatalf("the directory has %v, the scratch file %d bytes, and the original the keys %v",
			names, original.files.scratchSize, original.ListKeys())
	}
	path := filepath.Join(directory, "file")
	expectedDigest, err := changed.WriteFile(path, firstLine)
	requireNoError(err)
	file, err := os.Open(path)
	requireNoError(err)
	reopened, digest, err := Open(file, firstLine, "")
	requireNoError(err)
	defer reopened.Close()
	for key := range uint64(recordCount) {
		if data, err := reopened.Get(key); !bytes.Equal(data, makeRecord(key)) || digest != expectedDigest {
			t.Fatalf("record %d differs, or the digest %x from %x (error: %v)", key, digest, expectedDigest, err)
		}
	}
}
