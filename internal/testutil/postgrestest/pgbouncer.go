package postgrestest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

const debianPgBouncerPath = "/usr/sbin/pgbouncer"

// pgBouncerConfig takes the server's directory, the pooler's directory and the port.
const pgBouncerConfig = `[databases]
postgres = host=%[1]s port=%[3]s user=postgres
[pgbouncer]
unix_socket_dir = %[2]s
listen_port = %[3]s
auth_type = any
pool_mode = transaction
default_pool_size = 1
`

// StartPgBouncer starts a pooler in transaction mode, whose clients all share one
// connection to s.
func (s *Server) StartPgBouncer(ctx context.Context) (*Server, error) {
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		if program, err = exec.LookPath(debianPgBouncerPath); err != nil {
			return nil, fmt.Errorf("PgBouncer is %w: on Debian, run `apt-get install pgbouncer`", ErrNotInstalled)
		}
	}
	return startServer(ctx, func(_ context.Context, pooler *Server) ([]string, error) {
		path := filepath.Join(pooler.directory, "pgbouncer.ini")
		return []string{program, path}, os.WriteFile(path, fmt.Appendf(nil, pgBouncerConfig, s.directory, pooler.directory, socketPort), 0o644)
	})
}
