package segment

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestFetchCallsASegmentLostOnlyIfTheSourcesLackIt(t *testing.T) {
	original := NewStore(vfs.Default, t.TempDir())
	digest := schemetest.Must(original.Write(func(add AddFunc) error { return add([]byte{1}, nil) }, Unpaced))
	newFailingSource := func(data string, err error) Source {
		return func(_ Digest, output io.Writer) error {
			if data != "" {
				schemetest.Must(io.WriteString(output, data))
			}
			return err
		}
	}
	unavailable := status.Error(codes.Unavailable, "")
	lacking, down := newFailingSource("", status.Error(codes.NotFound, "")), newFailingSource("", unavailable)
	fullDisk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	blockedPath := t.TempDir()
	schemetest.Must(0, os.WriteFile(filepath.Join(blockedPath, DirectoryName), nil, 0o600))
	newStore := func(fileSystem vfs.FS) *Store { return NewStore(fileSystem, t.TempDir()) }
	for name, test := range map[string]struct {
		target              *Store
		sources             []Source
		isLost, isNotStored bool
	}{
		"lacking":      {newStore(vfs.Default), []Source{lacking, down}, true, false},
		"damaged":      {newStore(vfs.Default), []Source{newFailingSource("damaged", nil)}, true, false},
		"all down":     {newStore(vfs.Default), []Source{down}, false, false},
		"interrupted":  {newStore(vfs.Default), []Source{lacking, newFailingSource("part", unavailable)}, false, false},
		"full disk":    {newStore(fullDisk), []Source{lacking, original.CopyTo}, false, true},
		"no directory": {NewStore(vfs.Default, blockedPath), []Source{original.CopyTo}, false, true},
	} {
		if err := test.target.Fetch(digest, test.sources, Unpaced); err == nil ||
			errors.Is(err, ErrLost) != test.isLost || errors.Is(err, ErrNotStored) != test.isNotStored {
			t.Errorf("%s: the error is %v, expected ErrLost %t and ErrNotStored %t", name, err, test.isLost,
				test.isNotStored)
		}
	}
}
