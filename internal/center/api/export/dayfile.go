package export

// After a failed fsync on ext4, the pages stay readable, and a later fsync succeeds without
// writing them. Even if they are written again in place and synced, they read as NUL
// bytes after the next mount. Only new blocks make them durable.

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"

	"github.com/go-json-experiment/json"

	"fogsum.example/fogsum/internal/platform/atomicfile"
)

// errLostPages reports NUL bytes in a day file, which pages that never reached the disk leave.
var errLostPages = errors.New("the file has NUL bytes in place of rows")

// dayFile describes the intact lines of a day file.
type dayFile struct {
	rows rowSet
	size int64
	// hasLostPages means that other lines have NUL bytes.
	hasLostPages bool
}

// copyRows writes the intact lines of input to output. It omits a last line that a crash left incomplete.
func copyRows(input io.ReaderAt, output io.Writer) (dayFile, error) {
	copied := dayFile{rows: rowSet{}}
	reader, writer := bufio.NewReader(io.NewSectionReader(input, 0, math.MaxInt64)), bufio.NewWriter(output)
	for lineNumber := 1; ; lineNumber++ {
		line, err := reader.ReadBytes('\n')
		isLost := bytes.IndexByte(line, 0) >= 0
		copied.hasLostPages = copied.hasLostPages || isLost
		switch {
		case errors.Is(err, io.EOF):
			return copied, writer.Flush()
		case err != nil:
			return copied, err
		case isLost:
			continue
		}
		var key struct {
			Neighborhood string `json:"neighborhood"`
			Interval     uint32 `json:"interval"`
		}
		if err := json.Unmarshal(line, &key); err != nil {
			return copied, fmt.Errorf("line %d: %w; delete that line and %s to fetch the row again",
				lineNumber, err, checkpointName)
		}
		copied.rows.add(key.Neighborhood, key.Interval)
		copied.size += int64(len(line))
		_, _ = writer.Write(line) // Flush reports the error.
	}
}

// recoverFile returns the rows of a day file, and makes them durable. After errLostPages,
// the caller reads the feed from the rewound cursor, to fetch the lost rows again.
func (a *archive) recoverFile(name string) (rowSet, error) {
	file, err := os.Open(a.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", a.getPath(name), errFileChanged)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	var content dayFile
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && size == a.SyncedSizes[name] {
		content, err = copyRows(file, io.Discard)
	}
	if err == nil && content.size == size && content.rows != nil {
		return content.rows, nil
	}
	if err == nil {
		delete(a.SyncedSizes, name)
		content, err = a.replaceFile(file, size)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	if a.SyncedSizes[name] = content.size; content.hasLostPages {
		return nil, fmt.Errorf("%s: %w", file.Name(), errLostPages)
	}
	return content.rows, nil
}

// replaceFile replaces file by a copy of its intact lines, unless it is moved away meanwhile, or no
// longer has size, as while the user puts it back.
func (a *archive) replaceFile(file *os.File, size int64) (content dayFile, err error) {
	err = atomicfile.Stream(file.Name(), dayFileMode, func(output io.Writer) (err error) {
		if content, err = copyRows(file, output); err == nil && content.hasLostPages {
			// The cursor comes first, because the NUL bytes are the only evidence of the loss.
			err = a.rewindCursor()
		}
		if syncer, ok := output.(interface{ Sync() error }); ok && err == nil {
			err = syncer.Sync() // It can take minutes, so it precedes the check.
		}
		return cmp.Or(err, checkUnchanged(file, size))
	})
	return content, err
}

// checkUnchanged returns errFileChanged if file no longer has size, or the path under which it was opened.
func checkUnchanged(file *os.File, size int64) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	current, err := os.Stat(file.Name())
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!os.SameFile(opened, current) || current.Size() != size) {
		return errFileChanged
	}
	return err
}

// removeInterruptedCopies deletes the temporary files that a crash in recoverFile or writeIndex has left.
func (a *archive) removeInterruptedCopies() error {
	names, err := fs.Glob(os.DirFS(a.directory.Name()), ".*????-??-??.json*[0-9]")
	for _, name := range names {
		err = errors.Join(err, os.Remove(a.getPath(name)))
	}
	return err
}
