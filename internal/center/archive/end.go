package archive

// A log that has lost its end is valid, and looks like an older one. So the archive records the index that it reports
// in a file of its own. That write follows the log's fsync and needs none: an outdated or torn record only shows less.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	// endName is in the top directory, which rsync copies before the logs.
	endName = "end"
	// endPattern has a fixed width, so that a record overwrites the previous one. The checksum is that of the rest.
	endPattern = "generation %06d entry %020d"
)

// Position is an entry of the archive.
type Position struct {
	// Generation is a Generation.Number, or 0 if the index alone must name the entry.
	Generation int
	Index      uint64
}

func (p Position) encode() string {
	text := fmt.Sprintf(endPattern, p.Generation, p.Index)
	return fmt.Sprintf("%s checksum %08x\n", text, ComputeChecksum([]byte(text)))
}

// readEnd returns the zero Position unless the archive at path has a valid record.
func readEnd(path string) (end Position, err error) {
	content, err := os.ReadFile(filepath.Join(path, endName))
	if errors.Is(err, fs.ErrNotExist) {
		return end, nil
	}
	_, _ = fmt.Sscanf(string(content), endPattern, &end.Generation, &end.Index) // The comparison fails too.
	if end.encode() != string(content) {
		return Position{}, err
	}
	return end, err
}

// recordEnd precedes the report of a higher index. The caller holds the mutex.
func (s *store) recordEnd() error {
	end := Position{s.tail.generation.Number, s.tail.getRestorableIndex()}
	if end.Index == 0 {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(s.catalog.path, endName), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(end.encode())
	return errors.Join(err, file.Close())
}

// CheckEnd fails if the archive has reported an entry after last, which is the last one that it now has.
func (c *Catalog) CheckEnd(last Position) error {
	if c.end.Generation < last.Generation || c.end.Generation == last.Generation && c.end.Index <= last.Index {
		return nil
	}
	return fmt.Errorf("%w: it had entry %d of generation %d, and now ends at entry %d of generation %d; copy it "+
		"again, or restore what remains with --until %d:%d", ErrIncompleteLog, c.end.Index, c.end.Generation,
		last.Index, last.Generation, last.Generation, last.Index)
}

// FindLastIndex returns the highest index that g has, whatever gaps precede it.
func (g *Generation) FindLastIndex() (lastIndex uint64) {
	if count := len(g.SnapshotIndexes); count > 0 {
		lastIndex = g.SnapshotIndexes[count-1]
	}
	if count := len(g.logIndexes); count > 0 {
		lastIndex = max(lastIndex, g.logIndexes[count-1]-1)
		batches, _ := readLogFile(g.getFilePath(g.logIndexes[count-1], logExtension)) // A replay reports any damage.
		for _, batch := range batches {
			lastIndex = max(lastIndex, batch.FirstIndex+uint64(len(batch.Commands))-1)
		}
	}
	return lastIndex
}
