package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// checkDirectoryOwner fails if userID is root and path belongs to another user, whose node could not
// open new files. A directory that does not exist yet has the owner of its nearest ancestor.
func checkDirectoryOwner(path string, userID int) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		return checkDirectoryOwner(filepath.Dir(path), userID)
	} else if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; userID == 0 && owner != 0 {
		return fmt.Errorf("%s belongs to user %d, whose node could not open files of root; run the command as "+
			"that user (sudo -u '#%[2]d')", path, owner)
	}
	return nil
}
