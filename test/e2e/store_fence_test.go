package e2e

import (
	"database/sql"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/logfence"
	"github.com/cinderholt/meridian/fence/mysqlfence"
	"github.com/cinderholt/meridian/internal/testutil/holdertest"
	"github.com/cinderholt/meridian/internal/testutil/mysqltest"
)

// The holder pauses before its commit.
func checkMySQLFence(t *testing.T, c *testCluster, dataSourceName string) {
	database := mysqltest.Open(t, dataSourceName)
	require.NoError(t, mysqlfence.CreateTable(c.ctx, database))
	_, err := database.ExecContext(c.ctx, "CREATE TABLE entries (lock_name TEXT, entry TEXT)")
	require.NoError(t, err)
	holdertest.CheckFence(t, c.getClientConfig(), usEast+"/mysql/", func(_ *testing.T, lock string, isFenced bool) holdertest.Resource {
		return holdertest.Resource{
			Read: func(claim fence.Claim) ([]string, error) {
				if isFenced {
					if err := mysqlfence.AdvanceClaim(c.ctx, database, lock, claim); err != nil {
						return nil, err
					}
				}
				const query = "SELECT COALESCE(GROUP_CONCAT(entry SEPARATOR ' '), '') FROM entries WHERE lock_name = ?"
				var entries string
				err := database.QueryRowContext(c.ctx, query, lock).Scan(&entries)
				return strings.Fields(entries), err
			},
			Append: func(claim fence.Claim, entry string, pause func()) error {
				work := func(tx *sql.Tx) error {
					_, err := tx.ExecContext(c.ctx, "INSERT INTO entries VALUES (?, ?)", lock, entry)
					pause()
					return err
				}
				if isFenced {
					return mysqlfence.RunWithClaims(c.ctx, database, map[string]fence.Claim{lock: claim}, work)
				}
				tx, err := database.BeginTx(c.ctx, nil)
				if err != nil {
					return err
				}
				return errors.Join(work(tx), tx.Commit())
			},
		}
	})
}

// readStream returns the entries that a reader applies from a Valkey stream, and the verdict on each record by its ID.
// The reader restarts from its checkpoint before each record.
func readStream(c *testCluster, store *redis.Client, lock string, isFenced bool) (entries []string, verdicts map[string]error, err error) {
	records, err := store.XRange(c.ctx, lock, "-", "+").Result()
	if err != nil {
		return nil, nil, err
	}
	verdicts, checkpoint := map[string]error{}, []byte("{}")
	for offset, record := range records {
		var filter logfence.Filter
		if err := json.Unmarshal(checkpoint, &filter); err != nil {
			return nil, nil, err
		}
		if isFenced {
			verdicts[record.ID] = filter.CheckRecord(int64(offset), fence.Resource{Lock: lock, Permits: 1}, record.Values[fence.HeaderName].(string))
		}
		if entry := record.Values["entry"].(string); verdicts[record.ID] == nil && entry != "" {
			entries = append(entries, entry)
		}
		if checkpoint, err = json.Marshal(filter); err != nil {
			return nil, nil, err
		}
	}
	return entries, verdicts, nil
}

// The log stores every record. A writer reads it to learn whether its own has taken effect.
func checkLogFence(t *testing.T, c *testCluster, store *redis.Client) {
	holdertest.CheckFence(t, c.getClientConfig(), usEast+"/log/", func(_ *testing.T, lock string, isFenced bool) holdertest.Resource {
		appendAndRead := func(claim fence.Claim, entry string) ([]string, error) {
			values := []string{fence.HeaderName, fence.FormatHeader(lock, claim), "entry", entry}
			id, err := store.XAdd(c.ctx, &redis.XAddArgs{Stream: lock, Values: values}).Result()
			if err != nil {
				return nil, err
			}
			entries, verdicts, err := readStream(c, store, lock, isFenced)
			return entries, errors.Join(err, verdicts[id])
		}
		return holdertest.Resource{
			Read: func(claim fence.Claim) ([]string, error) { return appendAndRead(claim, "") },
			Append: func(claim fence.Claim, entry string, pause func()) error {
				pause()
				_, err := appendAndRead(claim, entry)
				return err
			},
		}
	})
}
