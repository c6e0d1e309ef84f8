package protocol_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	lockFields    = ` id:1 namespace:"orders" name:"a/b" `
	sessionFields = lockFields + `session_id:7 incarnation:1 `
	acquireFields = "operation:OPERATION_ACQUIRE" + sessionFields
	adminFields   = "operation:OPERATION_ADMIN id:1 "
)

func parseRequest(t testing.TB, text string) *meridianv1.Request {
	request := &meridianv1.Request{}
	require.NoError(t, prototext.Unmarshal([]byte(text), request))
	return request
}

func TestValidateRequestAcceptsWithoutAllocating(t *testing.T) {
	for _, text := range []string{
		acquireFields + `wait:true value:"v" additional_names:["b","注文"]`,
		"operation:OPERATION_ACQUIRE" + lockFields + `session_id:7 attach{ttl_ms:1000 label:"worker 1"}`,
		"operation:OPERATION_RELEASE" + sessionFields + `token:5 successor:"next"`,
		"operation:OPERATION_CANCEL" + sessionFields + "acquire_id:1",
		"operation:OPERATION_PROCLAIM" + sessionFields + "token:5",
		`operation:OPERATION_CLOSE_SESSION id:9223372036854775807 namespace:"a-b_c.9" session_id:7 incarnation:1`,
		"operation:OPERATION_FORCE_RELEASE token:1" + lockFields,
		`operation:OPERATION_RENEW id:1 namespace:"n" session_ids:[1,2] incarnations:[1,1]`,
		"operation:OPERATION_WATCH" + lockFields,
		`operation:OPERATION_LIST id:1 namespace:"n" list{kind:LIST_KIND_WAITERS page_size:1000}`,
		"operation:OPERATION_UNWATCH id:2 watch_id:1",
		"operation:OPERATION_PING id:1",
		adminFields + `admin{create_namespace{name:"n" region:"us-east" policy:POLICY_PINNED}}`,
	} {
		request := parseRequest(t, text)
		require.NoError(t, protocol.ValidateRequest(request), text)
		require.Zero(t, testing.AllocsPerRun(100, func() { _ = protocol.ValidateRequest(request) }), text)
	}
}

func TestValidateRequestNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"operation:OPERATION_PING": "id must be positive",
		`operation:OPERATION_CLOSE_SESSION id:9223372036854775808 namespace:"n" session_id:7 incarnation:1`: "must not exceed 9223372036854775807",
		"id:1":              "operation (0) is unknown",
		"id:1 operation:99": "operation (99) is unknown",
		`operation:OPERATION_DISCONNECT id:1 namespace:"n" session_id:7`:                        "reserved for gateways",
		`operation:OPERATION_GET id:1 namespace:"Orders" name:"a"`:                              "lower-case",
		"operation:OPERATION_ACQUIRE" + lockFields:                                              "must set session_id",
		"operation:OPERATION_ACQUIRE session_id:7" + lockFields:                                 "exactly one of incarnation and attach",
		"operation:OPERATION_ACQUIRE session_id:7 attach{ttl_ms:999}" + lockFields:              "attach.ttl_ms (999)",
		acquireFields + "session_ids:1":                                                         "must not set session_ids",
		acquireFields + `additional_names:"a/b"`:                                                "must not occur twice",
		acquireFields + `additional_names:""`:                                                   "additional_names[0]",
		acquireFields + strings.Repeat(`additional_names:"x" `, 32):                             "(33) must not exceed 32",
		acquireFields + `value:"` + strings.Repeat("v", 4097) + `"`:                             "value (4097 bytes)",
		`operation:OPERATION_RELEASE token:1 value:"v"` + sessionFields:                         "must not set value",
		"operation:OPERATION_RELEASE" + sessionFields:                                           "token (0)",
		"operation:OPERATION_FORCE_RELEASE" + lockFields:                                        "token (0)",
		"operation:OPERATION_CANCEL" + sessionFields:                                            "must set acquire_id",
		`operation:OPERATION_RENEW id:1 namespace:"n" session_ids:1`:                            "incarnations (0)",
		`operation:OPERATION_LIST id:1 namespace:"n" list{kind:LIST_KIND_LOCKS contention{}}`:   "list.contention",
		`operation:OPERATION_LIST id:1 namespace:"n" list{kind:6 prefix:"a"}`:                   "list.prefix",
		`operation:OPERATION_LIST id:1 namespace:"n" list{kind:6 contention{window_ms:120001}}`: "window_ms",
		`operation:OPERATION_LIST id:1 namespace:"n"`:                                           "list.kind",
		adminFields: "admin.action must be set",
		adminFields + `admin{delete_namespace{name:"*"}}`:        "lower-case",
		adminFields + `admin{move_namespace{name:"n" policy:9}}`: "policy (9)",
		adminFields + `admin{add_member{node:"a\n"}}`:            "control characters",
	} {
		require.ErrorContains(t, protocol.ValidateRequest(parseRequest(t, text)), expected)
	}
}

func TestSplitPath(t *testing.T) {
	namespace, name, err := protocol.SplitPath("orders/eu/é")
	require.NoError(t, err)
	require.Equal(t, []string{"orders", "eu/é"}, []string{namespace, name})

	for path, expected := range map[string]string{
		"orders":                        "NAMESPACE/NAME",
		"/a":                            "namespace must not be empty",
		"n/":                            "name must not be empty",
		"n/a\xff":                       "valid UTF-8",
		"n/é\x00":                       "control characters",
		"n/a\u0085":                     "control characters",
		"n/" + strings.Repeat("a", 513): "name (513 bytes)",
		strings.Repeat("n", 64) + "/a":  "namespace (64 bytes)",
	} {
		_, _, err := protocol.SplitPath(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestParsePolicyInvertsFormatPolicy(t *testing.T) {
	for number := range meridianv1.Policy_name {
		parsed, err := protocol.ParsePolicy(strings.ToUpper(protocol.FormatPolicy(meridianv1.Policy(number))))
		require.NoError(t, err)
		require.EqualValues(t, number, parsed)
	}
	_, err := protocol.ParsePolicy("quorum")
	require.ErrorContains(t, err, `"quorum" must be "any-peer"`)
}

func BenchmarkValidateRequest(b *testing.B) {
	request := parseRequest(b, acquireFields)
	request.Name = "instrument/0123456789"
	for b.Loop() {
		_ = protocol.ValidateRequest(request)
	}
}
