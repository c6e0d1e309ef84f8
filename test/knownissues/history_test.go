package knownissues

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestHistoryRejectsAForeignCursor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	reader, session := c.newClient(), c.newSession()
	readUpdate := func(namespace, cursor string) (client.HistoryUpdate, error) {
		for update, err := range reader.FollowHistory(c.ctx, client.HistoryQuery{Path: namespace + "/book"}, cursor) {
			return update, err
		}
		return client.HistoryUpdate{}, errors.New("FollowHistory yielded no update")
	}
	// createHistory returns the cursor after the first grant of a new namespace.
	createHistory := func(namespace string) string {
		c.runCommand("namespace", "create", namespace, "--history", "1h")
		grant, err := session.Acquire(c.ctx, namespace+"/book", client.WithWaitForAvailability())
		require.NoError(t, err)
		require.NoError(t, grant.Release(c.ctx))
		update, err := readUpdate(namespace, "")
		require.NoError(t, err)
		require.NotEmpty(t, update.Records)
		return update.Cursor
	}
	isRejected := func(namespace, cursor string) bool {
		update, err := readUpdate(namespace, cursor)
		if !errors.Is(err, client.ErrInvalidArgument) && !errors.Is(err, client.ErrFailedPrecondition) {
			require.NoError(t, err)
		}
		t.Logf("the history of %s has %d records after the foreign cursor", namespace, len(update.Records))
		return err != nil
	}

	createHistory("orders")
	cursor := createHistory("quotes")
	expectFailure(t, isRejected("orders", cursor), "the history of orders rejects a cursor of quotes")

	c.runCommand("namespace", "delete", "quotes", "--confirm", "quotes")
	session = c.newSession()
	createHistory("quotes")
	expectFailure(t, isRejected("quotes", cursor), "the history of quotes rejects a cursor of its deleted predecessor")
}
