// Package postgres copies the feed of outcomes into a PostgreSQL schema.
//
// The database holds all progress. A commit compares and replaces the cursor, in the statement that inserts the
// outcomes up to it, and the primary key drops an outcome that is read twice. So any number of exporters may run, and
// they, the center and the database may fail or be restored at any time. See journal/postgres-export.md.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/failover"
)

const (
	retryDelay = time.Second
	// maxPendingRows is the number of pending rows after which a statement takes no further interval.
	maxPendingRows = 20_000
	// fullBatchRows is the size of a page of the feed that more rows may follow.
	fullBatchRows = 5000
	// restoreTimeout is the time for which a running export leaves missing tables to a restore. Tables of its own
	// would make the restore fail, and so lose the totals that the center no longer has.
	restoreTimeout = 5 * time.Minute
	// cleanupPeriod is the time between two calls of store.deleteSettledPending.
	cleanupPeriod = 20 * time.Second
)

// Options holds the parameters of NewFollower.
type Options struct {
	// Connection is a libpq URL or keyword string, without a password.
	Connection string
	Schema     string
	// WithIncluded also fills the table meter_lists, and needs the scope "meters".
	WithIncluded bool
}

// Follower copies the feed into a database. It is not safe for concurrent use.
type Follower struct {
	options    Options
	connector  *connector
	logger     *slog.Logger
	failureLog rate.Sometimes
	// hasConnected means that the center and the database have answered, in any call of FollowFeed.
	hasConnected bool
	// missingSince is the time at which a connection first lacked the tables, or zero.
	missingSince time.Time
}

// NewFollower validates options, and does not connect.
func NewFollower(options Options, logger *slog.Logger) (*Follower, error) {
	source, err := parseConnection(options.Connection)
	if err = errors.Join(err, checkSchemaName(options.Schema)); err != nil {
		return nil, err
	}
	return &Follower{
		options: options, connector: source, logger: logger, failureLog: rate.Sometimes{Interval: time.Minute},
	}, nil
}

// FollowFeed inserts every final outcome exactly once. Once connected, it waits through outages of the center and of
// the database. It returns nil when ctx is done.
func (f *Follower) FollowFeed(ctx context.Context, c *client.Client) error {
	for {
		err := f.runSession(ctx, c)
		if ctx.Err() != nil {
			return nil
		} else if !f.hasConnected || isPermanent(err) || !failover.IsRetryable(err) {
			return err
		}
		f.logFailure(err)
		select {
		case <-ctx.Done():
		case <-time.After(retryDelay):
		}
	}
}

func (f *Follower) logFailure(err error) {
	f.failureLog.Do(func() { f.logger.Warn("the export is interrupted, and keeps trying", "error", err) })
}

// runSession copies the feed over one connection to the database, until an error.
func (f *Follower) runSession(ctx context.Context, c *client.Client) error {
	info, err := c.GetInfo(ctx)
	if err != nil {
		return err
	} else if f.options.WithIncluded && !slices.Contains(info.Scopes, "meters") {
		return permanentError{errors.New(`the token lacks the scope "meters", which the meter lists need`)}
	}
	createsTables := !f.hasConnected || !f.missingSince.IsZero() && time.Since(f.missingSince) > restoreTimeout
	database, err := openStore(ctx, f.connector, f.options, info.DeploymentID, createsTables)
	if err != nil {
		return err
	}
	defer database.close()
	if err := database.readProgress(ctx); err != nil {
		f.missingSince = cmp.Or(f.missingSince, time.Now())
		return err
	}
	f.hasConnected, f.missingSince = true, time.Time{}
	server := database.connection.PgConn().ConnectionInfo()
	f.logger.Info("following the feed", "server", server.Address, "database", server.Database,
		"schema", f.options.Schema)
	s := session{Follower: f, center: c, database: database}
	if err := s.cleanUpPending(ctx); err != nil {
		return err
	}
	for cursor := database.progress.cursor; ; {
		err := s.copyFeed(ctx, cursor)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == "cursor_expired" {
			f.logger.Warn("the cursor has expired; reading the feed from its start", "cause", err)
			if current, err := c.GetInfo(ctx); err != nil {
				return err
			} else if current.DeploymentID != info.DeploymentID {
				return errors.New("the center belongs to another deployment now")
			}
			cursor = ""
			continue
		} else if !errors.Is(err, errStateChanged) {
			return err
		}
		if err := database.readProgress(ctx); err != nil {
			return err
		}
		cursor = database.progress.cursor
	}
}

type session struct {
	*Follower
	center   *client.Client
	database *store
	// cleanupTime is that of the last call of store.deleteSettledPending.
	cleanupTime time.Time
}

func (s *session) cleanUpPending(ctx context.Context) error {
	if time.Since(s.cleanupTime) < cleanupPeriod {
		return nil
	}
	s.cleanupTime = time.Now()
	return s.database.deleteSettledPending(ctx)
}

// copyFeed stores the outcomes after cursor, until an error. It reads the next batch while it stores a full one. After
// any other it waits, because the center takes a request at the feed's head as proof that the export is current.
func (s *session) copyFeed(ctx context.Context, cursor string) error {
	ctx, cancel := context.WithCancel(ctx)
	batches, stored := make(chan client.Batch), make(chan struct{})
	var feedErr error
	go func() {
		defer close(batches)
		for batch, err := range s.center.FollowFeed(ctx, client.FeedOptions{Cursor: cursor, OnRetry: s.logFailure}) {
			if feedErr = err; err != nil {
				return
			} else if batches <- batch; len(batch.Totals) < fullBatchRows {
				select {
				case <-stored:
				case <-ctx.Done():
					return
				}
			}
		}
	}()
	defer func() {
		cancel()
		for range batches { // This waits for the goroutine.
		}
	}()
	for batch := range batches {
		if err := s.storeBatch(ctx, batch); err != nil {
			return err
		} else if err := s.cleanUpPending(ctx); err != nil {
			return err
		} else if len(batch.Totals) < fullBatchRows {
			select {
			case stored <- struct{}{}:
			case <-ctx.Done():
			}
		}
	}
	return cmp.Or(feedErr, ctx.Err())
}

func (s *session) storeBatch(ctx context.Context, batch client.Batch) error {
	if s.options.WithIncluded {
		if err := s.storeLists(ctx, batch); err != nil {
			return err
		}
	}
	next := progress{batch.Cursor, s.database.progress.coveredUntil}
	var pending []client.Total
	var skipsDeleted bool
	latest := slices.MaxFunc(batch.Totals, func(a, b client.Total) int { return a.End.Compare(b.End) })
	if latest.End.After(next.coveredUntil) {
		start, err := s.findCoverStart(ctx, batch)
		if err != nil {
			return err
		} else if pending, err = s.coverIntervals(ctx, start, latest); err != nil {
			return err
		}
		skipsDeleted, next.coveredUntil = start.After(next.coveredUntil), latest.End
	}
	conflicts, err := s.database.commit(ctx, next, batch.Totals, removeSettledRows(pending, batch.Totals))
	if len(conflicts) > 0 {
		s.logger.Error("the center has other outcomes than the database, which keeps its own; a restore from an old "+
			"backup can cause that", "count", len(conflicts), "first", conflicts[0])
	}
	if err == nil && skipsDeleted {
		return errStateChanged // A batch that was read ahead may have totals of the skipped intervals.
	}
	return err
}

// findCoverStart returns coveredUntil, or skips the intervals that the retention has deleted and batch lacks.
func (s *session) findCoverStart(ctx context.Context, batch client.Batch) (time.Time, error) {
	info, err := s.center.GetInfo(ctx)
	if err != nil {
		return time.Time{}, err
	}
	start, coveredUntil := info.TotalsFrom, s.database.progress.coveredUntil
	for _, total := range batch.Totals {
		if total.Start.Before(start) && !total.Start.Before(coveredUntil) {
			start = total.Start
		}
	}
	return slices.MaxFunc([]time.Time{start, coveredUntil}, time.Time.Compare), nil
}

// storeLists inserts the meter lists that the database lacks. They are most of a row's cost, so it fetches no others.
func (s *session) storeLists(ctx context.Context, batch client.Batch) (err error) {
	if batch.Totals, err = s.database.selectWithoutLists(ctx, batch.Totals); err != nil {
		return err
	}
	totals, err := s.center.GetIncluded(ctx, batch)
	if err != nil {
		return err
	}
	return s.database.insertLists(ctx, totals)
}

// coverIntervals returns the expected rows from start up to the interval of latest. If they are too many for one
// statement, it first commits the earlier ones as pending.
func (s *session) coverIntervals(
	ctx context.Context, start time.Time, latest client.Total,
) (rows []client.Total, err error) {
	directory, err := s.center.ListNeighborhoods(ctx)
	if err != nil {
		return nil, err
	}
	start = slices.MaxFunc([]time.Time{start, findFirstStart(directory, latest.Start)}, time.Time.Compare)
	for duration := latest.End.Sub(latest.Start); start.Before(latest.End); start = start.Add(duration) {
		if len(rows) >= maxPendingRows {
			if _, err := s.database.commit(ctx, progress{s.database.progress.cursor, start}, nil, rows); err != nil {
				return nil, err
			}
			rows = rows[:0]
		}
		rows = appendExpectedRows(rows, directory, start, start.Add(duration))
	}
	return rows, nil
}
