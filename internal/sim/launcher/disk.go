package launcher

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// stopLatency is the time that a process's threads get to act on SIGSTOP.
const stopLatency = 10 * time.Millisecond

// CopyDisk copies the data directory to the new directory destination. The node
// is stopped meanwhile, so the copy is what a crash would have left.
func (p *Process) CopyDisk(destination string) error {
	if err := p.Pause(); err != nil {
		return err
	}
	const attemptCount = 5
	var err error
	for range attemptCount {
		// A system call in progress may still delete a file.
		time.Sleep(stopLatency)
		p.mutex.Lock()
		err = errors.Join(os.RemoveAll(destination), os.MkdirAll(p.DataDirectory, 0o700),
			CopyDirectory(destination, p.DataDirectory))
		p.mutex.Unlock()
		if !errors.Is(err, syscall.ENOENT) {
			break
		}
	}
	return errors.Join(err, p.Resume())
}

// ReplaceDisk makes source the data directory of a killed node. An empty source
// leaves it with no data.
func (p *Process) ReplaceDisk(source string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.diskCorrupted = false
	if err := os.RemoveAll(p.DataDirectory); err != nil || source == "" {
		return err
	}
	return os.Rename(source, p.DataDirectory)
}

// CorruptDisk inverts one byte in each non-empty file of a killed node.
func (p *Process) CorruptDisk(random *rand.Rand) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.diskCorrupted = true
	return filepath.WalkDir(p.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		content[random.IntN(len(content))] ^= 0xff
		return os.WriteFile(path, content, 0o600)
	})
}

// measureDisk returns the total size of the node's files. It skips those that
// are deleted during the walk.
func (p *Process) measureDisk() (totalBytes int64) {
	_ = filepath.Walk(p.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			totalBytes += info.Size()
		}
		return nil
	})
	return totalBytes
}

// CopyDirectory copies source to a new directory whose files only the owner can read.
func CopyDirectory(destination, source string) error {
	if err := errors.Join(os.Mkdir(destination, 0o700), os.CopyFS(destination, os.DirFS(source))); err != nil {
		return err
	}
	return filepath.WalkDir(destination, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o600)
	})
}
