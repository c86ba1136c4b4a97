package postgres

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/template"
	"time"

	"github.com/jackc/pgx/v5"

	"fogsum.example/fogsum/client"
)

const (
	formatVersion = 1
	// statementTimeout ends a statement whose server has stopped answering. The largest takes a few seconds.
	statementTimeout = 2 * time.Minute
	// listsPerStatement bounds a statement to 60 MB, with 8,000 meters in each neighborhood.
	listsPerStatement = 100
)

var (
	//go:embed schema.sql
	schemaTemplate string
	//go:embed commit.sql
	commitTemplate string

	errStateChanged = errors.New("export_state has changed")
)

// progress is the part of export_state that a commit compares and replaces.
type progress struct {
	// cursor follows only outcomes that the database has.
	cursor string
	// coveredUntil is the end of the intervals for which each neighborhood has a row in totals or in pending.
	coveredUntil time.Time
}

// store is one connection to the tables of one schema.
type store struct {
	connection *pgx.Conn
	// schema is a quoted identifier.
	schema, cursorColumn, commitStatement string
	deploymentID                          string
	progress                              progress
}

func renderTemplate(source string, values map[string]any) string {
	var text strings.Builder
	parsed := template.Must(template.New("").Option("missingkey=error").Parse(source))
	if err := parsed.Execute(&text, values); err != nil {
		panic(err) // The templates are constants.
	}
	return text.String()
}

// openStore connects, and creates missing tables if createsTables. The caller must call close.
func openStore(
	ctx context.Context, source *connector, options Options, deploymentID string, createsTables bool,
) (*store, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	connection, err := source.connect(ctx)
	if err != nil {
		return nil, err
	}
	s := &store{
		connection: connection, schema: pgx.Identifier{options.Schema}.Sanitize(), cursorColumn: "totals_cursor",
		deploymentID: deploymentID,
	}
	if options.WithIncluded {
		s.cursorColumn = "meter_lists_cursor"
	}
	const firstArrayParameter = 6
	s.commitStatement = renderTemplate(commitTemplate, map[string]any{
		"Schema": s.schema, "CursorColumn": s.cursorColumn,
		"TotalNames": totalColumns.formatNames(), "TotalRows": totalColumns.formatRows(firstArrayParameter),
		"PendingNames": pendingColumns.formatNames(),
		"PendingRows":  pendingColumns.formatRows(firstArrayParameter + len(totalColumns)),
	})
	if encoding := connection.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" &&
		encoding != "SQL_ASCII" {
		err = permanentError{fmt.Errorf("the database's encoding is %s, expected UTF8 for names", encoding)}
	} else if createsTables && s.createTables(ctx) != nil {
		// Another exporter may have created them, or their schema, first.
		err = s.createTables(ctx)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *store) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = s.connection.Close(ctx) // Each statement has committed or failed by itself.
}

// createTables runs no DDL if the tables exist, so that a role without the privilege CREATE can export.
func (s *store) createTables(ctx context.Context) error {
	var hasSchema, hasTables bool
	err := s.connection.QueryRow(ctx, "SELECT to_regnamespace($1) IS NOT NULL, to_regclass($2) IS NOT NULL",
		s.schema, s.schema+".export_state").Scan(&hasSchema, &hasTables)
	if err != nil || hasTables {
		return err
	}
	_, err = s.connection.Exec(ctx, renderTemplate(schemaTemplate, map[string]any{
		"Schema": s.schema, "CreatesSchema": !hasSchema,
		"TotalColumns": totalColumns.formatDefinitions(), "PendingColumns": pendingColumns.formatDefinitions(),
		"Groups": []struct{ Name, Key string }{{"feeder", "feeder,"}, {"substation", "substation,"}, {"fleet", ""}},
	}))
	if err != nil {
		return fmt.Errorf("cannot create the tables in schema %s: %w", s.schema, err)
	}
	return nil
}

func (s *store) readProgress(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	var version int
	var deploymentID string
	err := s.connection.QueryRow(ctx, fmt.Sprintf(
		"SELECT format_version, deployment_id, %s, covered_until FROM %s.export_state", s.cursorColumn, s.schema),
	).Scan(&version, &deploymentID, &s.progress.cursor, &s.progress.coveredUntil)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return fmt.Errorf("%s.export_state is empty, expected one row: finish its restore, or use a new schema",
			s.schema)
	case err != nil:
		return err
	case version != formatVersion:
		return permanentError{fmt.Errorf("schema %s has format version %d, expected %d: use the release that wrote it",
			s.schema, version, formatVersion)}
	case deploymentID != "" && deploymentID != s.deploymentID:
		return permanentError{fmt.Errorf("schema %s holds the totals of deployment %s, but the center belongs to %s",
			s.schema, deploymentID, s.deploymentID)}
	}
	return nil
}

// commit atomically replaces s.progress by next, and adds the rows. It keeps a total that the database has, and
// describes those with another value in conflicts. It returns errStateChanged if the database has another progress,
// because a second exporter has advanced it, or a failover of the database has undone a commit.
func (s *store) commit(
	ctx context.Context, next progress, totals, pending []client.Total,
) (conflicts []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	var isApplied bool
	err = s.connection.QueryRow(ctx, s.commitStatement, slices.Concat(
		[]any{s.progress.cursor, next.cursor, s.progress.coveredUntil, next.coveredUntil, s.deploymentID},
		totalColumns.listArrays(totals), pendingColumns.listArrays(pending))...).Scan(&isApplied, &conflicts)
	if err != nil {
		return nil, err
	} else if !isApplied {
		return nil, errStateChanged
	}
	s.progress = next
	return conflicts, nil
}

// deleteSettledPending deletes the rows of pending that totals has. Only a restore into existing tables leaves any.
func (s *store) deleteSettledPending(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	// OFFSET prevents a hash join, which would read all of totals.
	_, err := s.connection.Exec(ctx, fmt.Sprintf(`
		DELETE FROM %[1]s.pending WHERE EXISTS (SELECT FROM %[1]s.totals
			WHERE (interval_start, neighborhood) = (pending.interval_start, pending.neighborhood) OFFSET 0)`, s.schema))
	return err
}

// selectWithoutLists returns those of totals that have no row in meter_lists, and would not contradict a stored total.
func (s *store) selectWithoutLists(ctx context.Context, totals []client.Total) ([]client.Total, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	keys := make([]any, 0, 3)
	for _, name := range []string{"interval_start", "neighborhood", "included_hash"} {
		index := slices.IndexFunc(totalColumns, func(c column) bool { return c.name == name })
		keys = append(keys, totalColumns[index].listValues(totals))
	}
	rows, _ := s.connection.Query(ctx, fmt.Sprintf(`
		SELECT ordinality - 1
		FROM unnest($1::timestamptz[], $2::text[], $3::text[]) WITH ORDINALITY
			AS input (interval_start, neighborhood, included_hash)
		LEFT JOIN %[1]s.meter_lists USING (interval_start, neighborhood)
		LEFT JOIN %[1]s.totals USING (interval_start, neighborhood)
		WHERE meter_lists.neighborhood IS NULL
			AND (totals.neighborhood IS NULL OR totals.included_hash IS NOT DISTINCT FROM input.included_hash)`,
		s.schema), keys...) // CollectRows returns the error.
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (client.Total, error) {
		var index int
		err := row.Scan(&index)
		return totals[index], err
	})
}

// insertLists adds the meter lists of totals, except those that the center's retention has deleted.
func (s *store) insertLists(ctx context.Context, totals []client.Total) error {
	for chunk := range slices.Chunk(totals, listsPerStatement) {
		encoded, err := json.Marshal(chunk) // An encoding error of pgx would quote the lists.
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, statementTimeout)
		_, err = s.connection.Exec(ctx, fmt.Sprintf(`
			INSERT INTO %[1]s.meter_lists SELECT * FROM json_populate_recordset(NULL::%[1]s.meter_lists, $1::json)
			WHERE included IS NOT NULL OR missing_meters IS NOT NULL
			ON CONFLICT (interval_start, neighborhood) DO NOTHING`, s.schema), string(encoded))
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
