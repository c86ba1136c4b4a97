package export

// A day file and its index cannot change atomically. While they differ, a hard link to the file stays in the
// archive, so that after a crash its rows can be read even if the user has moved the file away.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"fogsum.example/fogsum/client"
)

// The name of a link matches neither "*.jsonl" nor "YYYY-*", so that it is not moved with its day file.
const linkPrefix, linkSuffix = ".", ".pending"

func (a *archive) getLinkPath(name string) string { return a.getPath(linkPrefix + name + linkSuffix) }

func (a *archive) removeLink(name string) error { return os.RemoveAll(a.getLinkPath(name)) }

// freeLinkedSpace removes the link of the day file name, unless another name or a reader keeps its space in use.
func (a *archive) freeLinkedSpace(name string) error {
	var status syscall.Stat_t
	if syscall.Stat(a.getLinkPath(name), &status) == nil && (status.Nlink > 1 || isFileOpen(a.getLinkPath(name))) {
		return nil
	}
	return a.removeLink(name)
}

// createLink durably links the day file name, unless the file system has no hard links.
func (a *archive) createLink(name string) error {
	switch err := os.Link(a.getPath(name), a.getLinkPath(name)); {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s: %w", a.getPath(name), errFileChanged)
	case err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, fs.ErrPermission):
		return err
	}
	return a.directory.Sync()
}

func (a *archive) appendTotals(name string, totals []*client.Total) error {
	file, err := a.openDayFile(name)
	if err != nil {
		return err
	}
	defer file.Close()
	previousSize := a.SyncedSizes[name]
	if err := a.appendRows(name, file, totals); err != nil {
		return err
	}
	if err := a.writeIndex(name, a.indexByFile[name]); err != nil {
		if stored, readErr := a.readIndex(name); readErr == nil && stored.Size == previousSize {
			return errors.Join(err, a.undoAppend(name, file, previousSize))
		}
		return err
	}
	return a.removeLink(name)
}

func (a *archive) openDayFile(name string) (*os.File, error) {
	flags := os.O_WRONLY | os.O_APPEND
	if a.SyncedSizes[name] == 0 {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(a.getPath(name), flags, dayFileMode)
	if errors.Is(err, fs.ErrNotExist) && flags&os.O_CREATE == 0 {
		return nil, fmt.Errorf("%s: %w", a.getPath(name), errFileChanged)
	}
	return file, err
}

// appendRows links file, and durably appends totals to it. The caller adds them to the index, and removes the link.
func (a *archive) appendRows(name string, file *os.File, totals []*client.Total) error {
	previousSize, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	} else if previousSize != a.SyncedSizes[name] {
		return fmt.Errorf("%s: %w", file.Name(), errFileChanged)
	}
	// A link without an index means that the user has deleted the index, to export the day again.
	if a.indexByFile[name].FormatVersion == 0 {
		if err := a.writeIndex(name, &dayIndex{}); err != nil {
			return err
		}
	}
	if err := a.createLink(name); err != nil {
		return err
	}
	if err := checkUnchanged(file, previousSize); err != nil {
		return err
	}
	return a.writeDurably(name, file, func() error { return a.writeTotals(file, totals, previousSize == 0) })
}

// writeDurably calls write, which appends to file at its synced size, and advances that size.
func (a *archive) writeDurably(name string, file *os.File, write func() error) (err error) {
	previousSize := a.SyncedSizes[name]
	if err := write(); err != nil {
		return errors.Join(err, a.undoAppend(name, file, previousSize))
	}
	if err := file.Sync(); err != nil {
		// The excess byte makes recoverFile replace the file.
		return errors.Join(err, a.undoAppend(name, file, previousSize+1))
	}
	a.SyncedSizes[name], err = file.Seek(0, io.SeekEnd)
	return err
}

// undoAppend leaves file with only the rows of its index and without a link, so that moving it away frees the disk.
func (a *archive) undoAppend(name string, file *os.File, size int64) error {
	if err := file.Truncate(size); err != nil {
		return err
	}
	return a.removeLink(name)
}

// writeTotals writes each row with one call, so that a crash between two calls leaves no incomplete line.
func (a *archive) writeTotals(file io.Writer, totals []*client.Total, startsFile bool) error {
	var line bytes.Buffer
	writer := NewJSONLinesWriter[client.Total](&line)
	if startsFile {
		writer = newTotalLinesWriter(&line, a.features)
	}
	for _, total := range totals {
		if err := writer.Write(total); err != nil {
			return err
		}
		if _, err := line.WriteTo(file); err != nil {
			return err
		}
	}
	return nil
}

// recoverInterruptedAppends brings the index of each day that has a link up to date, and removes the link.
func (a *archive) recoverInterruptedAppends() error {
	links, err := fs.Glob(os.DirFS(a.directory.Name()), linkPrefix+dayFilePattern+linkSuffix)
	if err != nil {
		return err
	}
	for _, link := range links {
		name := strings.TrimSuffix(strings.TrimPrefix(link, linkPrefix), linkSuffix)
		if err := a.rewriteBatch(name); err != nil {
			return err
		}
		if _, err := a.recoverDay(name); err != nil {
			return err
		}
		if err := a.removeLink(name); err != nil {
			return err
		}
	}
	return nil
}

// rewriteBatch makes the complete lines of an interrupted append durable without replacing the
// file, which a move may be reading. It writes them to new blocks, because their fsync may have failed.
func (a *archive) rewriteBatch(name string) error {
	index, err := a.readIndex(name)
	if err != nil || index.FormatVersion == 0 || index.Size < a.SyncedSizes[name] {
		return err
	}
	file, err := os.OpenFile(a.getPath(name), os.O_RDWR|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	opened, openedErr := file.Stat()
	linked, err := os.Stat(a.getLinkPath(name))
	if err = errors.Join(openedErr, err); err != nil || !os.SameFile(opened, linked) {
		return err // The excess of a file that was put back is no batch.
	}
	const maxBatchSize = 256 << 20 // recoverFile copies a file with a longer excess.
	batch, err := io.ReadAll(io.NewSectionReader(file, index.Size, maxBatchSize))
	if err != nil || len(batch) == 0 || len(batch) == maxBatchSize {
		return err
	}
	if err := file.Truncate(index.Size); err != nil {
		return err
	}
	a.SyncedSizes[name] = index.Size
	return a.writeDurably(name, file, func() error {
		_, err := file.Write(batch[:bytes.LastIndexByte(batch, '\n')+1])
		return err
	})
}

// readLinkedRows returns the rows of the day file name if it has a link, and makes them durable.
func (a *archive) readLinkedRows(name string) (rowSet, error) {
	file, err := os.Open(a.getLinkPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return rowSet{}, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := copyRows(file, io.Discard)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	if err := file.Sync(); err != nil {
		// A second fsync would succeed without writing the rows, so the next start must fetch them again.
		return nil, errors.Join(err, a.removeLink(name))
	}
	return content.rows, nil
}
