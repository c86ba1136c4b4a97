// Package postgrestest runs a PostgreSQL server for a test.
package postgrestest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fogsum.example/fogsum/internal/center/api/apitest"
)

// Server listens only on a socket in its own directory. The role postgres needs no password, and every other role does.
type Server struct {
	// Directory holds the socket, and DataDirectory.
	Directory, DataDirectory string
	// ProgramDirectory holds postgres, psql and the other programs.
	ProgramDirectory string

	t          testing.TB
	credential *syscall.Credential
	process    *exec.Cmd
}

// StartServer starts an empty server until the end of t. Without PostgreSQL it skips t, or in CI fails it.
func StartServer(t testing.TB) *Server {
	t.Helper()
	initdb := "initdb"
	if paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); len(paths) > 0 {
		initdb = paths[len(paths)-1] // Debian keeps the server's programs off the PATH.
	}
	s := &Server{t: t, ProgramDirectory: filepath.Dir(apitest.RequireProgram(t, initdb))}
	// The path of t.TempDir is too long for a socket, and only its owner can enter its parent.
	var err error
	s.Directory, err = os.MkdirTemp("", "postgres")
	apitest.RequireNoError(t, err)
	t.Cleanup(func() {
		s.Crash()
		apitest.RequireNoError(t, os.RemoveAll(s.Directory))
	})
	if os.Geteuid() == 0 { // The server refuses to run as root.
		account, err := user.Lookup("nobody")
		apitest.RequireNoError(t, err)
		id, err := strconv.Atoi(account.Uid)
		apitest.RequireNoError(t, err)
		apitest.RequireNoError(t, os.Chown(s.Directory, id, id))
		s.credential = &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
	}
	s.DataDirectory = filepath.Join(s.Directory, "data")
	output, err := s.newCommand("initdb", "--no-sync", "--username=postgres", "--encoding=UTF8", "--locale=C",
		"--auth=trust", s.DataDirectory).CombinedOutput()
	if err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	apitest.RequireNoError(t, os.WriteFile(filepath.Join(s.DataDirectory, "pg_hba.conf"),
		[]byte("local all postgres trust\nlocal all all scram-sha-256\n"), 0o600))
	s.Start()
	return s
}

func (s *Server) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.ProgramDirectory, program), arguments...)
	command.Dir, command.SysProcAttr = s.Directory, &syscall.SysProcAttr{Credential: s.credential}
	return command
}

// Start starts the server, and waits until it accepts connections.
func (s *Server) Start() {
	s.t.Helper()
	var log strings.Builder
	s.process = s.newCommand("postgres", "-D", s.DataDirectory, "-k", s.Directory, "-h", "", "-c", "TimeZone=UTC")
	s.process.Stderr = &log
	apitest.RequireNoError(s.t, s.process.Start())
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if _, err := s.query("SELECT"); err == nil {
			return
		} else if time.Now().After(deadline) {
			s.Crash()
			s.t.Fatalf("postgres has not started: %v\n%s", err, &log)
		}
	}
}

// Crash ends the server without a checkpoint.
func (s *Server) Crash() {
	if s.process != nil && s.process.Process != nil {
		_ = s.process.Process.Signal(syscall.SIGQUIT) // It may have ended.
		_ = s.process.Wait()
	}
	s.process = nil
}

// FormatURL returns the URL of a database for a role.
func (s *Server) FormatURL(role, database string) string {
	return fmt.Sprintf("postgresql://%s@/%s?host=%s", role, database, s.Directory)
}

// Query runs statements in the database postgres, and returns their rows as lines, with "|" between the values.
func (s *Server) Query(statements string) string {
	s.t.Helper()
	text, err := s.query(statements)
	if err != nil {
		s.t.Fatalf("%s: %v", statements, err)
	}
	return text
}

func (s *Server) query(statements string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	connection, err := pgx.Connect(ctx, s.FormatURL("postgres", "postgres"))
	if err != nil {
		return "", err
	}
	defer connection.Close(ctx) //nolint:errcheck // The statements have committed.
	results, err := connection.PgConn().Exec(ctx, statements).ReadAll()
	var lines []string
	for _, result := range results {
		for _, row := range result.Rows {
			values := make([]string, len(row))
			for index, value := range row {
				if values[index] = string(value); value == nil {
					values[index] = "NULL"
				}
			}
			lines = append(lines, strings.Join(values, "|"))
		}
	}
	return strings.Join(lines, "\n"), err
}
