package export

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	unindexedDaysName    = "index-upgrade.json"
	unindexedDaysVersion = 1
)

// unindexedDays describes the day files that were moved away under a checkpoint of format 1 or 2. They have
// each row that had settled by LastSettledAt, and belongs in a file before OldestFile.
type unindexedDays struct {
	FormatVersion int       `json:"format_version"`
	OldestFile    string    `json:"oldest_file"`
	LastSettledAt time.Time `json:"last_settled_at"`
}

func (a *archive) readUnindexedDays() error {
	path := a.getPath(unindexedDaysName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if json.Unmarshal(content, &a.unindexed) != nil || a.unindexed.FormatVersion != unindexedDaysVersion {
		return fmt.Errorf("%s is not of format %d: delete it to export again the days that were moved away before "+
			"the upgrade", path, unindexedDaysVersion)
	}
	return nil
}

// migrateCheckpoint converts format 1 or 2, whose days have no index.
func (a *archive) migrateCheckpoint() error {
	names, err := a.listDayFiles()
	if err != nil {
		return err
	}
	oldestFile := formatFileName(a.LastSettledAt.AddDate(0, 0, 1))
	if len(names) > 0 {
		oldestFile = names[0]
	}
	a.unindexed, a.LastSettledAt = unindexedDays{unindexedDaysVersion, oldestFile, a.LastSettledAt}, time.Time{}
	maps.DeleteFunc(a.SyncedSizes, func(name string, _ int64) bool { return name < oldestFile })
	return writeJSONFile(a.getPath(unindexedDaysName), a.unindexed)
}
