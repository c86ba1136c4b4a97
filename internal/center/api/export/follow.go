package export

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/time/rate"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/failover"
	"fogsum.example/fogsum/internal/platform/filelock"
)

// featuresPeriod is the age at which the center's features are read again. Rosters are applied well before they begin.
const featuresPeriod = time.Minute

// Follower copies the feed into an archive. It is not safe for concurrent use.
type Follower struct {
	directory    string
	withIncluded bool
	logger       *slog.Logger
	// hasConnected means that the center has answered, in any call of FollowFeed.
	hasConnected bool
}

// NewFollower returns a Follower for the archive in directory. withIncluded adds the meter lists to each row.
func NewFollower(directory string, withIncluded bool, logger *slog.Logger) *Follower {
	return &Follower{directory: directory, withIncluded: withIncluded, logger: logger}
}

// FollowFeed appends every final outcome to the archive
// exactly once. Once connected, it waits through outages. It returns nil when ctx is done.
func (f *Follower) FollowFeed(ctx context.Context, c *client.Client) (err error) {
	if err := os.MkdirAll(f.directory, 0o700); err != nil {
		return err
	}
	lock, err := filelock.LockDirectory(f.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	a := &archive{directory: lock.File, indexByFile: map[string]*dayIndex{}}
	for err = errors.Join(a.readCheckpoint(), a.removeInterruptedCopies()); err == nil; {
		err = f.copyFeed(ctx, c, a)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == "cursor_expired" {
			f.logger.Warn("the cursor has expired; reading the feed from its start", "cause", err)
			err = a.rewindCursor()
		} else if errors.Is(err, errLostPages) || errors.Is(err, errLostRows) {
			f.logger.Warn("reading the feed from its start, to fetch lost rows again", "error", err)
			err = nil
		} else if errors.Is(err, errFileChanged) {
			err = nil
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (f *Follower) copyFeed(ctx context.Context, c *client.Client, a *archive) error {
	info, err := c.GetInfo(ctx)
	for ; err != nil && f.hasConnected && failover.IsRetryable(err) && ctx.Err() == nil; info, err = c.GetInfo(ctx) {
		f.logger.Warn("cannot reach the center", "error", err)
	}
	if err != nil {
		return err
	}
	if a.DeploymentID != "" && a.DeploymentID != info.DeploymentID {
		return fmt.Errorf("%s holds the totals of deployment %s, but the center belongs to %s",
			a.directory.Name(), a.DeploymentID, info.DeploymentID)
	}
	a.DeploymentID, a.features, f.hasConnected = info.DeploymentID, info.Features, true
	clear(a.indexByFile) // An earlier call may have reserved rows that it did not append.
	if err := a.recoverDays(); err != nil {
		return err
	}
	f.logger.Info("following the feed", "directory", a.directory.Name())
	failureLog := rate.Sometimes{Interval: time.Minute}
	options := client.FeedOptions{Cursor: a.Cursor, OnRetry: func(err error) {
		failureLog.Do(func() { f.logger.Warn("cannot read the feed", "error", err) })
	}}
	infoTime := time.Now()
	for batch, err := range c.FollowFeed(ctx, options) {
		if err == nil && time.Since(infoTime) > featuresPeriod {
			if info, err := c.GetInfo(ctx); err == nil { // Otherwise the next batch tries again.
				a.features, infoTime = info.Features, time.Now()
			}
		}
		// The meter lists are most of a row's cost, so only new rows fetch them.
		if err == nil {
			batch.Totals, err = a.reserveNewTotals(batch.Totals)
		}
		if err == nil && f.withIncluded {
			batch.Totals, err = c.GetIncluded(ctx, batch)
		}
		if err != nil && ctx.Err() != nil {
			return errors.Join(err, a.recordMoves())
		}
		if err == nil {
			err = a.appendBatch(batch)
		}
		if err == nil {
			err = a.recordMoves()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
