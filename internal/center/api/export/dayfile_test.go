package export

import (
	"bytes"
	"testing"
)

// cachedFile is a file on ext4: Sync writes only the bytes that are dirty.
type cachedFile struct {
	cache, disk []byte
	isDirty     map[int]bool
}

func (f *cachedFile) ReadAt(data []byte, offset int64) (int, error) {
	return bytes.NewReader(f.cache).ReadAt(data, offset)
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	for index := range data {
		f.isDirty[int(offset)+index] = true
	}
	return copy(f.cache[offset:], data), nil
}

func (f *cachedFile) Truncate(size int64) error {
	f.cache, f.disk = f.cache[:size], f.disk[:size]
	return nil
}

func (f *cachedFile) Sync() error {
	for index := range f.isDirty {
		f.disk[index] = f.cache[index]
	}
	return nil
}

func TestRowsOfAFailedSyncAreWrittenAgain(t *testing.T) {
	const synced, unsynced = `{"neighborhood":"a","interval":1}` + "\n", `{"neighborhood":"a","interval":2}` + "\n"
	for syncedSize, expectedWriteSize := range map[int]int{
		len(synced): len(unsynced), 0: len(synced + unsynced), 1000: len(synced + unsynced),
	} {
		file := &cachedFile{cache: []byte(synced + unsynced + `{"neigh`), isDirty: map[int]bool{}}
		file.disk = append([]byte(synced), make([]byte, len(file.cache)-len(synced))...)
		rows, size, err := recoverRows(file, int64(syncedSize))
		if err != nil || rows.add("a", 2) || size != int64(len(file.disk)) {
			t.Fatalf("with %d synced bytes: rows are %v in %d bytes, with error %v", syncedSize, rows, size, err)
		}
		if string(file.disk) != synced+unsynced || len(file.isDirty) != expectedWriteSize {
			t.Errorf("with %d synced bytes: the disk has %q after a write of %d bytes, expected both rows after %d",
				syncedSize, file.disk, len(file.isDirty), expectedWriteSize)
		}
	}
}
