package conformance_test

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// No response of a fast namespace is valid for more than a third of the default TTL.
func checkDefaultTTLWorksInAFastNamespace(f *fixture) {
	creation := &meridianv1.CreateNamespace{Name: fmt.Sprintf("fast-%x", rand.Uint64()), Region: region, Policy: meridianv1.Policy_POLICY_FAST}
	_, err := f.observer.Admin(f.t.Context(), &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
	require.NoError(f.t, err)
	f.path, f.otherPath = creation.Name+"/contended", creation.Name+"/free"

	competing := f.acquireAsCompetitor()
	session := f.createSession(client.DefaultTTL, "")
	held, waiting := session.callMethod(command.Acquire, f.otherPath).requireSuccess(), session.callMethod(command.Acquire, f.path)
	require.LessOrEqual(f.t, held.getRemaining(), directory.DefaultFastDuration)
	time.Sleep(2 * directory.DefaultFastDuration)
	require.Positive(f.t, held.getRemaining())
	f.releaseAsCompetitor(competing)
	require.Greater(f.t, waiting.requireToken(), competing.Token())
}
