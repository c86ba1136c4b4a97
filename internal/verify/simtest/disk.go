package simtest

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const dataDirectory = "/data"

var errWriteFailed = errors.New("injected write failure")

// diskLatency decides when a fog or center node's fsync completes.
type diskLatency struct {
	stalledUntil time.Duration
	// syncDelay is added to each fsync.
	syncDelay time.Duration
}

func (d *diskLatency) drawSyncTime(s *simulation) time.Duration {
	return max(s.now, d.stalledUntil) + d.syncDelay +
		drawLogDuration(s.random, 200*time.Microsecond, 20*time.Millisecond)
}

// fogDisk is a crashable in-memory file system whose writes can fail.
type fogDisk struct {
	*vfs.MemFS
	diskLatency
	fullUntil time.Duration
	// failureSource, if not nil, decides how file writes and syncs fail.
	failureSource *rand.Rand
	// images holds the durable content before each write.
	images []*vfs.MemFS
	// damagedAt is the last time at which synced data was lost. Zero means never.
	damagedAt time.Duration
}

// cloneSyncedData keeps no unsynced block, because MemFS would select them in map
// order. Partial writes come from failingFile instead.
func cloneSyncedData(fileSystem *vfs.MemFS) *vfs.MemFS {
	return fileSystem.CrashClone(vfs.CrashCloneCfg{})
}

func (d *fogDisk) dropUnsyncedData() { d.MemFS = cloneSyncedData(d.MemFS) }

func (d *fogDisk) injectWriteFailure(random *rand.Rand) { d.failureSource = random }

func (d *fogDisk) prepareWrite(s *simulation) {
	if d.failureSource = nil; s.now < d.fullUntil {
		d.injectWriteFailure(s.random)
	}
	if slices.Contains(s.Faults, FogOldDisk) || slices.Contains(s.Faults, FogPowerLoss) {
		d.images = append(d.images, cloneSyncedData(d.MemFS))
	}
}

func (d *fogDisk) eraseContent(s *simulation) { d.MemFS, d.damagedAt = vfs.NewCrashableMem(), s.now }

func (d *fogDisk) restoreOldImage(s *simulation) {
	if len(d.images) > 0 {
		d.MemFS, d.damagedAt = cloneSyncedData(drawOldImage(s.random, d.images)), s.now
	}
}

// drawOldImage prefers recent images, whose age is the hardest to detect.
func drawOldImage[T any](random *rand.Rand, images []T) T {
	return images[len(images)-1-random.IntN(min(len(images), drawElement(random, 3, 10, len(images))))]
}

// flipBits flips one bit of each file.
func (d *fogDisk) flipBits(s *simulation) {
	requireNoError(d.MkdirAll(dataDirectory, 0o700))
	d.damagedAt = s.now
	for _, name := range slices.Sorted(slices.Values(requireValue(d.List(dataDirectory)))) {
		file := requireValue(d.OpenReadWrite(d.PathJoin(dataDirectory, name), vfs.WriteCategoryUnspecified))
		if content := requireValue(io.ReadAll(file)); len(content) > 0 {
			content[s.random.IntN(len(content))] ^= 1 << s.random.IntN(8)
			requireValue(file.WriteAt(content, 0))
		}
		requireNoError(errors.Join(file.Sync(), file.Close()))
	}
}

// Create implements vfs.FS.
func (d *fogDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(name, category)
	return &failingFile{File: file, disk: d}, err
}

// failingFile fails in three ways: a write persists only a prefix, or a sync
// fails and persists nothing, or a sync fails and persists everything.
type failingFile struct {
	vfs.File
	disk *fogDisk
}

func (f *failingFile) Write(data []byte) (int, error) {
	random := f.disk.failureSource
	if random == nil || drawChance(random, 50) {
		return f.File.Write(data)
	}
	writtenCount, err := f.File.Write(data[:random.IntN(len(data)+1)])
	return writtenCount, errors.Join(errWriteFailed, err, f.File.Sync())
}

func (f *failingFile) Sync() error {
	switch random := f.disk.failureSource; {
	case random == nil:
		return f.File.Sync()
	case drawChance(random, 50):
		return errors.Join(errWriteFailed, f.File.Sync())
	default:
		return errWriteFailed
	}
}

func (f *failingFile) SyncData() error { return f.Sync() }
