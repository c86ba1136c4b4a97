package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var (
	// connectionPattern also matches the URL of another database, which must not become the name of a directory.
	connectionPattern = regexp.MustCompile(
		`(?i)://|^postgres(ql)?:|(^|[\s;])(host|hostaddr|port|dbname|user|password|service)\s*=`)
	passwordKeywordPattern = regexp.MustCompile(`(?i)password\s*=`)
	// urlPasswordPattern also matches a password with unescaped delimiters, parts of which would be parsed as other
	// fields, and appear in errors.
	urlPasswordPattern = regexp.MustCompile(`(?s):/*[^/].*:.*@|:/*:.*@`)
	// passwordFreePattern matches the start of a string in which no later colon and @ delimit a password: a keyword,
	// or a URL up to the name of its first parameter.
	passwordFreePattern = regexp.MustCompile(
		`^\s*\w+\s*=|^postgres(ql)?://([^:/?]*@)?(([^:/?@,]*|\[[^@\]]*\])(:\d+)?,?)*(/[^?@]*)?\?\w+=`)
	keepalivePattern = regexp.MustCompile(`(^|[\s?&])keepalives(|_idle|_interval|_count)\s*=\s*'?(\d{1,9})\b'?&?`)
	schemaPattern    = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}$`)
)

// IsConnectionString reports whether destination names a database, and no directory.
func IsConnectionString(destination string) bool { return connectionPattern.MatchString(destination) }

// connector connects as libpq would, or refuses a setting by its name. It ignores none.
type connector struct {
	// text is the connection string with the export's own settings, and without those of dialer.
	text   string
	dialer net.Dialer
}

// parseConnection parses a libpq connection string. No error quotes text that may contain a password.
func parseConnection(text string) (*connector, error) {
	if passwordKeywordPattern.MatchString(text) || urlPasswordPattern.MatchString(text) &&
		(!passwordFreePattern.MatchString(text) || strings.LastIndex(text, "://") > len("postgresql")) {
		return nil, errors.New("the connection string has a password, and other users can read a process's " +
			"arguments: put it in ~/.pgpass, $PGPASSFILE or $PGPASSWORD instead")
	}
	isURL := strings.HasPrefix(text, "postgres://") || strings.HasPrefix(text, "postgresql://")
	if !isURL && (strings.Contains(text, "://") || !strings.Contains(text, "=")) {
		return nil, errors.New("the destination is no PostgreSQL URL, expected postgresql://USER@HOST/DATABASE")
	}
	c := &connector{text: text}
	c.extractKeepalives()
	if !strings.Contains(text, "fallback_application_name") {
		c.addSetting(isURL, "fallback_application_name", "fogsum export")
	}
	// A variable or a service file can have the timeout too. It applies to each host.
	if config, err := pgconn.ParseConfig(text); !strings.Contains(text, "connect_timeout") &&
		(err != nil || config.ConnectTimeout == 0) {
		c.addSetting(isURL, "connect_timeout", "10")
	}
	c.addSetting(isURL, "client_encoding", "UTF8")
	return c, checkImplicitSettings()
}

// addSetting overrides an earlier value of name. value needs no escape in a keyword string.
func (c *connector) addSetting(isURL bool, name, value string) {
	if !isURL {
		c.text += fmt.Sprintf(" %s='%s'", name, value)
		return
	}
	c.text = strings.TrimRight(c.text, "?&")
	separator := "?"
	if strings.Contains(c.text, "?") {
		separator = "&"
	}
	c.text += separator + name + "=" + url.PathEscape(value)
}

// extractKeepalives moves the TCP keepalive settings, most of which pgx refuses, from c.text to c.dialer.
func (c *connector) extractKeepalives() {
	keepalive := &c.dialer.KeepAliveConfig
	keepalive.Enable, c.dialer.KeepAlive = true, -1
	for {
		match := keepalivePattern.FindStringSubmatch(c.text)
		if match == nil {
			return
		}
		c.text = strings.Replace(c.text, match[0], match[1], 1)
		switch value, _ := strconv.Atoi(match[3]); match[2] {
		case "_idle":
			keepalive.Idle = time.Duration(value) * time.Second
		case "_interval":
			keepalive.Interval = time.Duration(value) * time.Second
		case "_count":
			keepalive.Count = value
		default:
			keepalive.Enable = value != 0
		}
	}
}

// checkImplicitSettings refuses the restrictions that libpq applies and pgx does not look for.
func checkImplicitSettings() error {
	if strings.HasPrefix(os.Getenv("PGREQUIRESSL"), "1") && os.Getenv("PGSSLMODE") == "" {
		return errors.New("$PGREQUIRESSL is not supported: set $PGSSLMODE instead")
	}
	home, _ := os.UserHomeDir() // Without one, libpq has no default list either.
	path := filepath.Join(home, ".postgresql", "root.crl")
	if _, err := os.Stat(path); err == nil && home != "" {
		return fmt.Errorf("%s exists, and the export supports no certificate revocation list", path)
	}
	return nil
}

// connectError is a failure to reach a writable server. A failover or a restore can cause any of its SQLSTATE codes.
type connectError struct{ error }

func (e connectError) Unwrap() error { return e.error }

func (c *connector) connect(ctx context.Context) (*pgx.Conn, error) {
	// A named statement would stay in the session of a pooler, which other clients get too.
	options := pgx.ConnectOptions2{DefaultQueryExecMode: new(pgx.QueryExecModeCacheDescribe)}
	options.DialFunc = c.dialer.DialContext
	options.ValidateConnect = func(ctx context.Context, connection *pgconn.PgConn, _ pgconn.ConnectionInfo) error {
		return pgconn.ValidateConnectTargetSessionAttrsReadWrite(ctx, connection)
	}
	connection, err := pgx.Connect2(ctx, c.text, options)
	if err != nil {
		return nil, connectError{err}
	}
	return connection, nil
}

func checkSchemaName(name string) error {
	if !schemaPattern.MatchString(name) {
		return fmt.Errorf("schema is %.100q, expected up to 63 lowercase letters, digits and underscores", name)
	}
	return nil
}

// transientStates has the prefixes of the SQLSTATE codes that a restart, a failover, a lock or a full disk can cause,
// and then those of a restore that has yet to create a schema, a table or its primary key.
var transientStates = []string{"08", "25006", "40", "53", "55P03", "57", "58", "3F000", "42P01", "42P10"}

// permanentError is a failure that a retry would repeat.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// isPermanent reports whether err is a permanentError, or the database has refused a statement.
func isPermanent(err error) bool {
	if _, ok := errors.AsType[connectError](err); ok {
		return false
	} else if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return !slices.ContainsFunc(transientStates, func(s string) bool { return strings.HasPrefix(refusal.Code, s) })
	}
	_, ok := errors.AsType[permanentError](err)
	return ok
}
