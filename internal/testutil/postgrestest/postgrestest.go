// Package postgrestest runs a temporary PostgreSQL server for tests and examples.
// The server listens only on a Unix socket in a private directory.
package postgrestest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	debianInitdbPattern = "/usr/lib/postgresql/*/bin/initdb"
	// parentDirectory is not TMPDIR, which may be too long for a socket path or
	// inaccessible to the postgres user.
	parentDirectory = "/tmp"
	// socketPort only names the socket file. It is explicit to override PGPORT.
	socketPort   = "5432"
	startTimeout = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
	// stopSignal requests PostgreSQL's immediate shutdown.
	stopSignal = syscall.SIGQUIT
)

// ErrNotInstalled reports that the programs of PostgreSQL or PgBouncer were not found.
var ErrNotInstalled = errors.New("not installed")

// Server is a running PostgreSQL server or connection pooler.
type Server struct {
	// URL connects to the database "postgres" as a superuser.
	URL string

	directory        string
	programDirectory string
	// credential is nil if the programs run as the current user.
	credential *syscall.Credential
	stop       context.CancelFunc
	// exited is closed after exitError is set.
	exited    chan struct{}
	exitError error
}

// Start creates an empty database cluster and returns once it accepts connections.
// ctx bounds only the start. PostgreSQL refuses to run as root, so for root it runs
// as the postgres user. The caller must call Close.
func Start(ctx context.Context) (*Server, error) {
	return startServer(ctx, func(ctx context.Context, s *Server) ([]string, error) {
		return s.buildServerCommand(), s.runProgram(ctx, filepath.Join(s.programDirectory, "initdb"), "-D", s.directory,
			"--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync")
	})
}

// StartStandby starts a hot standby of s. Each of settings is NAME=VALUE.
func (s *Server) StartStandby(ctx context.Context, settings ...string) (*Server, error) {
	return startServer(ctx, func(ctx context.Context, standby *Server) ([]string, error) {
		err := standby.runProgram(ctx, filepath.Join(s.programDirectory, "pg_basebackup"),
			"-D", standby.directory, "--dbname", s.URL, "--write-recovery-conf", "--checkpoint=fast", "--no-sync")
		if err != nil {
			return nil, err
		}
		// The backup includes the lock file of the primary's socket.
		return standby.buildServerCommand(settings...), os.Remove(filepath.Join(standby.directory, ".s.PGSQL."+socketPort+".lock"))
	})
}

// prepareFunc fills the directory of s, and returns the command line that serves it.
type prepareFunc func(ctx context.Context, s *Server) (commandLine []string, err error)

func startServer(ctx context.Context, prepareDirectory prepareFunc) (*Server, error) {
	programDirectory, err := findProgramDirectory()
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(parentDirectory, "meridian-postgres-")
	if err != nil {
		return nil, err
	}
	server := &Server{
		URL:              "postgres:///postgres?user=postgres&sslmode=disable&port=" + socketPort + "&host=" + directory,
		directory:        directory,
		programDirectory: programDirectory,
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err = server.startProcess(ctx, prepareDirectory); err == nil {
		err = server.waitUntilReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start PostgreSQL: %w", err), server.Close())
	}
	return server, nil
}

func findProgramDirectory() (string, error) {
	if path, err := exec.LookPath("initdb"); err == nil {
		path, err = filepath.EvalSymlinks(path)
		return filepath.Dir(path), err
	}
	paths, _ := filepath.Glob(debianInitdbPattern) // Glob fails only on a malformed pattern.
	if len(paths) == 0 {
		return "", fmt.Errorf("PostgreSQL is %w: found no initdb in PATH or at %s; on Debian, run `apt-get install postgresql`",
			ErrNotInstalled, debianInitdbPattern)
	}
	return filepath.Dir(paths[len(paths)-1]), nil
}

// assignDirectory gives directory to the user that will run the server, and
// returns that user's credential, or nil for the current user.
func assignDirectory(directory string) (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	account, err := user.Lookup("postgres")
	if err != nil {
		return nil, fmt.Errorf("the server cannot run as root: %w", err)
	}
	var credential syscall.Credential
	if _, err := fmt.Sscan(account.Uid+" "+account.Gid, &credential.Uid, &credential.Gid); err != nil {
		return nil, fmt.Errorf("parse uid %q and gid %q: %w", account.Uid, account.Gid, err)
	}
	return &credential, os.Chown(directory, int(credential.Uid), int(credential.Gid))
}

func (s *Server) buildServerCommand(settings ...string) []string {
	commandLine := []string{filepath.Join(s.programDirectory, "postgres"), "-D", s.directory, "-k", s.directory, "-p", socketPort}
	for _, setting := range append([]string{"listen_addresses="}, settings...) {
		commandLine = append(commandLine, "-c", setting)
	}
	return commandLine
}

func (s *Server) runProgram(ctx context.Context, path string, arguments ...string) error {
	// Linux sends the parent-death signal when the creating thread exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command := exec.CommandContext(ctx, path, arguments...)
	command.Dir = s.directory
	command.SysProcAttr = newProcessAttributes(s.credential)
	command.Cancel = func() error { return command.Process.Signal(stopSignal) }
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", filepath.Base(path), err, bytes.TrimSpace(output))
	}
	return nil
}

func (s *Server) startProcess(ctx context.Context, prepareDirectory prepareFunc) (err error) {
	if s.credential, err = assignDirectory(s.directory); err != nil {
		return err
	}
	commandLine, err := prepareDirectory(ctx, s)
	if err != nil {
		return err
	}
	ctx, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	s.exited = make(chan struct{})
	go func() {
		defer close(s.exited)
		s.exitError = s.runProgram(ctx, commandLine[0], commandLine[1:]...)
	}()
	return nil
}

func (s *Server) waitUntilReady(ctx context.Context) error {
	for {
		connection, err := pgconn.Connect(ctx, s.URL)
		if err == nil {
			return connection.Close(ctx)
		}
		select {
		case <-s.exited:
			return errors.Join(s.exitError, err)
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(pollInterval):
		}
	}
}

// Close stops the server and deletes its data.
func (s *Server) Close() error {
	if s.stop != nil {
		s.stop()
		<-s.exited
	}
	return os.RemoveAll(s.directory)
}
