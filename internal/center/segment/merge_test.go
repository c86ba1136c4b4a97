package segment_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func flipBit(content []byte, offset, bit int) []byte {
	damaged := bytes.Clone(content)
	damaged[offset] ^= 1 << bit
	return damaged
}

func TestDamagedCopiesAreMergedUnlessTheyShareABlock(t *testing.T) {
	original := segment.NewStore(vfs.NewMem(), "")
	digest := schemetest.Must(original.Write(addRecords, segment.Unpaced))
	content := readFile(original, digest)
	// The footer is last, and the block of the table's properties precedes it.
	first, second := flipBit(content, 100, 0), flipBit(content, 5000, 0)
	properties, footer := flipBit(content, len(content)-200, 0), flipBit(content, len(content)-12, 0)
	for name, test := range map[string]struct {
		local, remote []byte
		isMerged      bool
	}{
		"adjacent blocks":   {first, second, true},
		"local properties":  {properties, second, true},
		"local footer":      {footer, first, true},
		"local truncation":  {content[:6000], first, true},
		"remote truncation": {first, content[:6000], true},
		"same block":        {first, flipBit(content, 101, 0), false},
	} {
		fileSystem, downloadCount := vfs.NewMem(), 0
		store := segment.NewStore(fileSystem, "")
		schemetest.Must(store.Write(addRecords, segment.Unpaced))
		overwriteFile(fileSystem, store.GetPath(digest), test.local)
		if store.Verify(digest, segment.Unpaced) == nil {
			t.Fatalf("%s: the local file is intact", name)
		}
		lacking := segment.NewStore(vfs.NewMem(), "").CopyTo
		fetch := func() error {
			return store.FetchOrMerge(digest, []segment.Source{lacking}, []segment.Source{
				lacking, func(_ segment.Digest, output io.Writer) error {
					downloadCount++
					_, err := output.Write(bytes.Clone(test.remote))
					return err
				},
			}, segment.Unpaced)
		}
		if test.isMerged {
			if err := fetch(); err != nil || !store.HasIntact(digest) ||
				!bytes.Equal(readFile(store, digest), content) {
				t.Errorf("%s: the merge returned %v, expected the original file", name, err)
			}
		} else {
			for range 7 {
				if err := fetch(); !errors.Is(err, segment.ErrLost) ||
					!bytes.Equal(readFile(store, digest), test.local) {
					t.Errorf("%s: the merge returned %v, expected ErrLost and an unchanged file", name, err)
				}
			}
			if downloadCount != 3 {
				t.Errorf("%s: 7 failures have caused %d downloads, expected 3", name, downloadCount)
			}
		}
		if names := schemetest.Must(fileSystem.List(segment.DirectoryName)); len(names) != 1 {
			t.Errorf("%s: the directory has %q, expected one file", name, names)
		}
	}
}
