package access

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
)

var testConfig = &config.Config{
	Access: []config.AccessRule{
		{Identity: "reader", Namespaces: []string{"orders"}, Rights: []string{"read"}},
		{Identity: "worker", Namespaces: []string{"ord*"}, Rights: []string{"lock", "read"}},
		{Identity: "owner", Namespaces: []string{"other", "orders*"}, Rights: []string{"admin"}},
		{Identity: "operator", Namespaces: []string{"*"}, Rights: []string{"admin"}},
	},
	Limits: []config.IdentityLimits{
		{Identity: "worker", MaxRequestsPerSecond: 10},
		{Identity: "*", MaxConnections: 1, MaxRequestsPerSecond: 5},
	},
}

func TestAuthorize(t *testing.T) {
	controller := NewController(testConfig, true)
	for text, expected := range map[string]string{
		`GET namespace:"orders"`:                                                             "reader worker owner operator",
		`WATCH namespace:"orders-eu"`:                                                        "worker owner operator",
		`LIST namespace:"payments"`:                                                          "operator",
		`ACQUIRE namespace:"orders"`:                                                         "worker owner operator",
		`RENEW namespace:"orders"`:                                                           "worker owner operator",
		`FORCE_RELEASE namespace:"orders"`:                                                   "owner operator",
		`ADMIN admin{get_directory{}}`:                                                       "reader worker owner operator",
		`ADMIN admin{get_directory{complete:true}}`:                                          "operator",
		`ADMIN admin{move_namespace{name:"orders"}}`:                                         "owner operator",
		`ADMIN admin{delete_namespace{name:"other"}}`:                                        "owner operator",
		`ADMIN admin{create_namespace{name:"payments"}}`:                                     "operator",
		`ADMIN admin{group:"east" delete_namespace{name:"other"}}`:                           "operator",
		`ADMIN admin{node:"east-1" delete_namespace{name:"other"}}`:                          "operator",
		`ADMIN admin{create_namespace{name:"other" additional_names:"orders-eu"}}`:           "owner operator",
		`ADMIN admin{create_namespace{name:"other" additional_names:["payments","orders"]}}`: "operator",
		`ADMIN admin{attest_disk_current{}}`:                                                 "operator",
	} {
		var request meridianv1.Request
		require.NoError(t, prototext.Unmarshal([]byte("operation:OPERATION_"+text), &request))
		var allowed []string
		for _, name := range []string{Anonymous, "unlisted", "reader", "worker", "owner", "operator"} {
			if controller.GetIdentity(name).Rights().Authorize(&request) == nil {
				allowed = append(allowed, name)
			}
		}
		require.Equal(t, expected, strings.Join(allowed, " "), text)
	}
}

func TestOnlyPlaintextWithoutRulesAllowsEverything(t *testing.T) {
	require.False(t, NewController(&config.Config{}, true).GetIdentity(Anonymous).Rights().CanRead("orders"))

	controller := NewController(&config.Config{}, false)
	identity := controller.GetIdentity(Anonymous)
	require.True(t, identity.Rights().CanRead("orders"))
	controller.SetConfig(testConfig)
	require.False(t, identity.Rights().CanRead("orders"))
}

func TestFilterAdminResponse(t *testing.T) {
	response := &meridianv1.AdminResponse{
		Directory:  &meridianv1.Directory{Namespaces: []*meridianv1.Namespace{{Name: "hidden"}, {Name: "orders"}}},
		NodeStatus: &meridianv1.NodeStatus{DominantNamespace: "hidden", Namespaces: []*meridianv1.NamespaceStatus{{Name: "hidden"}}},
	}
	NewController(testConfig, true).GetIdentity("reader").Rights().FilterAdminResponse(response)
	require.NotContains(t, response.String(), "hidden")
	require.Contains(t, response.String(), "orders")
}

func TestConnectionLimitFallsBackToTheWildcard(t *testing.T) {
	identity := NewController(testConfig, true).GetIdentity("worker")
	require.Equal(t, DefaultMaxWatches, identity.MaxWatches())
	require.NoError(t, identity.AddConnection())
	require.ErrorIs(t, identity.AddConnection(), ErrTooManyConnections)
	identity.RemoveConnection()
	require.NoError(t, identity.AddConnection())
}

func exhaustQuota(quota Quota) (requestCount int) {
	defer quota.Close()
	for ; ; requestCount++ {
		if _, err := quota.Consume(); err != nil {
			return requestCount
		}
	}
}

func TestQuotaRefillsAndCarriesItsDeficit(t *testing.T) {
	identity := NewController(testConfig, true).GetIdentity("worker")
	now := time.Now().Add(time.Hour)
	require.Equal(t, 10, exhaustQuota(identity.OpenQuota(now)))
	require.Equal(t, 0, exhaustQuota(identity.OpenQuota(now)))
	require.Equal(t, 5, exhaustQuota(identity.OpenQuota(now.Add(500*time.Millisecond))))

	now = now.Add(time.Hour)
	first, second := identity.OpenQuota(now), identity.OpenQuota(now)
	require.Equal(t, 20, exhaustQuota(first)+exhaustQuota(second))
	require.Equal(t, 0, exhaustQuota(identity.OpenQuota(now.Add(time.Second))))
	require.Equal(t, 10, exhaustQuota(identity.OpenQuota(now.Add(2*time.Second))))
}

func TestAuditLogAppendsAfterATornLineAndBoundsDenials(t *testing.T) {
	path := filepath.Join(t.TempDir(), AuditFileName)
	require.NoError(t, os.WriteFile(path, []byte(`{"time":`), 0o600))
	log, err := OpenAuditLog(filepath.Dir(path), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	request := &meridianv1.Request{Name: `a"b`}
	for range maxDenialsPerMinute + 7 {
		log.AddRecord(AuditRecord{Event: AuditDenied, Identity: "line\nbreak", Request: request})
	}
	require.NoError(t, log.SyncRecord(t.Context(), AuditRecord{Event: AuditRequested, Identity: "operator", Request: request}))

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	require.Len(t, lines, 1+maxDenialsPerMinute+1)
	var last auditLine
	for _, line := range lines[1:] {
		require.NoError(t, json.Unmarshal([]byte(line), &last))
	}
	require.Equal(t, "operator", last.Identity)
	require.Equal(t, 7, last.DroppedCount)
	require.JSONEq(t, `{"name":"a\"b"}`, string(last.EncodedRequest))

	log.Close()
	require.Error(t, log.SyncRecord(t.Context(), AuditRecord{Request: request}))
}

func TestAuditLogCountsRecordsThatItCannotWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), AuditFileName)
	log, err := OpenAuditLog(filepath.Dir(path), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer log.Close()
	record := AuditRecord{Event: AuditRequested, Request: &meridianv1.Request{}}
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	for range 2 {
		require.Error(t, log.SyncRecord(t.Context(), record))
	}
	require.NoError(t, os.Remove(path))
	require.NoError(t, log.SyncRecord(t.Context(), record))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), `"dropped_count":2`)
}

func TestAuditLogLeavesSpaceForTheStores(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, AuditFileName)
	var volume syscall.Statfs_t
	require.NoError(t, syscall.Statfs(directory, &volume))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, int64(volume.Blocks*uint64(volume.Bsize)))) // A sparse file takes no space.
	log, err := OpenAuditLog(directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer log.Close()
	record := AuditRecord{Event: AuditRequested, Request: &meridianv1.Request{}}
	require.ErrorContains(t, log.SyncRecord(t.Context(), record), "exceeds the free space")
	require.NoError(t, os.Remove(path))
	require.NoError(t, log.SyncRecord(t.Context(), record))
}
