package export_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
)

const (
	mountNamespaceVariable = "FOGSUM_TEST_HAS_MOUNT_NAMESPACE"
	smallDiskOptions       = "size=256k"
)

// enterMountNamespace returns true in a process that may mount file systems. Otherwise it repeats t in such a process.
func enterMountNamespace(t *testing.T) bool {
	t.Helper()
	if os.Getenv(mountNamespaceVariable) != "" {
		return true
	}
	executable, err := os.Executable()
	apitest.RequireNoError(t, err)
	command := exec.CommandContext(t.Context(), executable, "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), mountNamespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.Process == nil {
		t.Skipf("needs user and mount namespaces: %v", err)
	} else if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return false
}

// moveToSmallDisk continues the archive in a copy on a file system of its own.
func (a *threeDayArchive) moveToSmallDisk() {
	directory := a.t.TempDir()
	apitest.RequireNoError(a.t, syscall.Mount("tmpfs", directory, "tmpfs", 0, smallDiskOptions))
	a.t.Cleanup(func() { _ = syscall.Unmount(directory, syscall.MNT_DETACH) })
	apitest.RequireNoError(a.t, errors.Join(os.Chmod(directory, 0o700), os.CopyFS(directory, os.DirFS("."))))
	a.t.Chdir(directory)
}

func (a *threeDayArchive) fillDisk() {
	if err := os.WriteFile("filler", make([]byte, 1<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		a.t.Fatalf("filling the disk gave the error %v, expected ENOSPC", err)
	}
}

// moveToOtherDisk copies the day file name to a directory that checkRows reads, and then unlinks it.
func (a *threeDayArchive) moveToOtherDisk(name string) {
	directory := a.t.TempDir()
	apitest.RequireNoError(a.t, errors.Join(os.Symlink(directory, "moved"),
		os.WriteFile(filepath.Join(directory, name), readFile(a.t, name), 0o600), os.Remove(name)))
}

func (a *threeDayArchive) expectStartToFailWithoutSpace() {
	ctx, cancel := context.WithTimeout(a.t.Context(), time.Minute)
	defer cancel()
	err := export.NewFollower(".", true, discardLogger).FollowFeed(ctx, a.cluster.Client)
	if !errors.Is(err, syscall.ENOSPC) {
		a.t.Fatalf("the export ended with the error %v, expected ENOSPC", err)
	}
}

// After a kill, the link of a day file is the only record of its last batch, and holds the file's space.
func TestMoveAfterAKilledExportOnAFullDiskRepeatsNoRow(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const name = "2027-01-04.jsonl"
	for caseName, moveAndStart := range map[string]func(*threeDayArchive){
		"to another disk": func(a *threeDayArchive) {
			a.moveToOtherDisk(name)
			followFeed(a.t, a.cluster, ".")
		},
		"within the disk": func(a *threeDayArchive) {
			a.moveFiles(4)
			a.expectStartToFailWithoutSpace()
		},
		"to another disk while it is open": func(a *threeDayArchive) {
			reader, err := os.Open(name)
			apitest.RequireNoError(a.t, err)
			defer reader.Close()
			a.moveToOtherDisk(name)
			a.expectStartToFailWithoutSpace()
		},
	} {
		t.Run(caseName, func(t *testing.T) {
			a := newThreeDayArchive(t)
			a.moveToSmallDisk()
			a.killExport(a.midnight)
			a.fillDisk()
			moveAndStart(a)
			apitest.RequireNoError(t, os.Remove("filler"))
			a.checkRows()
		})
	}
}
