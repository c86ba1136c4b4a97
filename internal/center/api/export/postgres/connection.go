package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// defaultConnectTimeout applies to each host, unless the connection string has connect_timeout.
const defaultConnectTimeout = 10 * time.Second

var (
	// connectionPattern also matches the URL of another database, which must not become the name of a directory.
	connectionPattern = regexp.MustCompile(
		`(?i)://|^postgres(ql)?:|(^|[\s;])(host|hostaddr|port|dbname|user|password|service)\s*=`)
	// passwordPattern also matches a password with unescaped delimiters, parts of which would be parsed as other
	// fields, and appear in errors.
	passwordPattern = regexp.MustCompile(`(?is)password\s*=|:/*[^/].*:.*@|:/*:.*@`)
	schemaPattern   = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}$`)
)

// IsConnectionString reports whether destination names a database, and no directory.
func IsConnectionString(destination string) bool { return connectionPattern.MatchString(destination) }

// parseConnection parses a libpq connection string. No error quotes text that may contain a password.
func parseConnection(text string) (*pgx.ConnConfig, error) {
	if passwordPattern.MatchString(text) {
		return nil, errors.New("the connection string has a password, and other users can read a process's " +
			"arguments: put it in ~/.pgpass, $PGPASSFILE or $PGPASSWORD instead")
	}
	isURL := strings.HasPrefix(text, "postgres://") || strings.HasPrefix(text, "postgresql://")
	if !isURL && (strings.Contains(text, "://") || !strings.Contains(text, "=")) {
		return nil, errors.New("the destination is no PostgreSQL URL, expected postgresql://USER@HOST/DATABASE")
	}
	config, err := pgx.ParseConfig(text)
	if err != nil {
		return nil, err
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, defaultConnectTimeout)
	if config.ValidateConnect == nil {
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.RuntimeParams["application_name"] = cmp.Or(config.RuntimeParams["application_name"], "fogsum export")
	return config, nil
}

func checkSchemaName(name string) error {
	if !schemaPattern.MatchString(name) {
		return fmt.Errorf("schema is %.100q, expected up to 63 lowercase letters, digits and underscores", name)
	}
	return nil
}

// transientStates has the prefixes of the SQLSTATE codes that a restart, a failover, a lock or a full disk can cause.
var transientStates = []string{"08", "25006", "40", "53", "55P03", "57", "58"}

// permanentError is a failure that a retry would repeat.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// isPermanent reports whether err is a permanentError, or the database has refused a statement or the credentials.
func isPermanent(err error) bool {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return !slices.ContainsFunc(transientStates, func(s string) bool { return strings.HasPrefix(refusal.Code, s) })
	}
	_, ok := errors.AsType[permanentError](err)
	return ok
}
