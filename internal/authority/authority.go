// Package authority is the offline enrollment authority. It trusts nothing in a
// proposal: it builds each roster itself, and judges it by its own archive and
// clock. It imports no network, database or operator code.
//
// Invariants:
//   - No output depends on a committee seed until its draw is in the archive.
//   - The archive is durable before a signature leaves, so no two rosters of a
//     neighborhood have one version, and no two committees have one epoch.
//   - The rosters of a neighborhood form one chain: see chain.go.
//   - A roster that violates a Rule is signed only with a logged Exception.
//   - One directory signs for one deployment, with one interval length and root.
package authority

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/filelock"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// RootName is the only file of the authority's directory that the operator needs.
const RootName = "root.yaml"

const archiveName = "archive"

// Authority is an open authority directory.
type Authority struct {
	path string
	lock *filelock.Lock
	root trust.Root
	// now is the authority's clock at Open.
	now time.Time
	// extraNotice is 0, except in tests that schedule changes as an earlier release did.
	extraNotice time.Duration
	*archive
}

// Create makes the new directory path an authority under root. It can sign once
// it has a certificate: see RequestCertificate.
func Create(path string, root trust.Root) error {
	return atomicfile.CreateDirectory(path, func(temporaryPath string) error {
		return writeInitialFiles(temporaryPath, root)
	})
}

func writeInitialFiles(path string, root trust.Root) error {
	_, err := enrollmentpb.WriteFile(filepath.Join(path, archiveName), &enrollmentpb.AuthorityArchive{})
	return errors.Join(err, atomicfile.Write(filepath.Join(path, RootName), deploymentfile.EncodeRoot(root), 0o644))
}

// Open reads the directory at path, and locks it until Close. now is the time by
// the authority's own clock.
func Open(path string, now time.Time) (*Authority, error) {
	lock, err := filelock.LockDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("authority directory: %w", err)
	}
	a := &Authority{path: path, lock: lock, now: now}
	if err := a.loadFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("authority directory %s: %w", path, err), a.Close())
	}
	return a, nil
}

func (a *Authority) loadFiles() (err error) {
	// A commit that was killed leaves its temporary file, which is large and may have signatures that must not leave.
	names, err := fs.Glob(os.DirFS(a.path), "."+archiveName+"[0-9]*")
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(a.path, name)))
	}
	if err != nil {
		return err
	}
	if a.archive, err = openArchive(filepath.Join(a.path, archiveName), a.path); err != nil {
		return err
	}
	if a.root, err = deploymentfile.LoadRoot(filepath.Join(a.path, RootName)); errors.Is(err, fs.ErrNotExist) {
		return a.migrateRoot()
	}
	return err
}

// Close releases the directory.
func (a *Authority) Close() (err error) {
	if a.archive != nil && a.store != nil {
		err = a.store.Close()
	}
	return errors.Join(err, a.lock.Close())
}

// commit appends lines to the log, and makes the archive durable. After an error
// the caller must Close, because the archive on disk may be either version.
func (a *Authority) commit(lines ...string) error {
	for _, line := range lines {
		a.Log = append(a.Log, &enrollmentpb.AuthorityLogEntry{UnixTime: a.now.Unix(), Text: line})
	}
	return a.writeFile(filepath.Join(a.path, archiveName))
}

// WriteLog writes every registration, certificate, signature and exception.
func (a *Authority) WriteLog(output io.Writer) error {
	writer := bufio.NewWriter(output)
	for _, entry := range a.Log {
		fmt.Fprintln(writer, formatTime(time.Unix(entry.UnixTime, 0)), entry.Text)
	}
	return writer.Flush()
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

// runInParallel calls process for each of items, and returns one of the errors.
func runInParallel[Item any](items []Item, process func(Item) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, item := range items {
		group.Go(func() error { return process(item) })
	}
	return group.Wait()
}

// runInChunks is runInParallel for items that take microseconds each. It returns the error of the first that fails.
func runInChunks[Item any](items []Item, process func(Item) error) error {
	const chunkSize = 256
	errs := make([]error, (len(items)+chunkSize-1)/chunkSize)
	var starts []int
	for start := 0; start < len(items); start += chunkSize {
		starts = append(starts, start)
	}
	_ = runInParallel(starts, func(start int) error {
		for _, item := range items[start:min(start+chunkSize, len(items))] {
			if errs[start/chunkSize] = process(item); errs[start/chunkSize] != nil {
				break
			}
		}
		return nil
	})
	return cmp.Or(errs...)
}
