package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func answerWithState(state *meridianv1.LockState) requestHandler {
	return func(_ *meridianv1.Request, response *meridianv1.Response) {
		response.State = state
		response.Page = &meridianv1.ListPage{
			Locks:    []*meridianv1.LockState{state},
			Waiters:  []*meridianv1.WaiterState{{Name: state.Name, Label: state.Label}},
			Sessions: []*meridianv1.SessionState{{SessionId: state.SessionId, Label: state.Label}},
		}
	}
}

func TestGetAndWatchPrintJSON(t *testing.T) {
	held := answerWithState(&meridianv1.LockState{Name: "a", Held: true, Token: mockToken, Region: "east", SessionId: 10, Value: []byte{0xff}})
	expected := `{"held": true, "token": "` + mockTokenText + `", "region": "east", "lock": "ns/a",
		"session_id": "000000000000000a", "value_base64": "/w==", "waiter_count": 0}`
	require.JSONEq(t, expected, runCommandLine(t, held, "get ns/a --json", 0))

	watch := startCommand(t, held, "watch", "ns/a", "--json")
	require.JSONEq(t, expected, watch.readLine())
	require.NoError(t, watch.Process.Kill())
	watch.requireExit(-1)

	free := answerWithState(&meridianv1.LockState{Name: "a", Region: "east"})
	require.JSONEq(t, `{"held": false, "region": "east", "lock": "ns/a", "waiter_count": 0}`, runCommandLine(t, free, "get ns/a --json", 0))
}

func TestTextOutputEscapesUserText(t *testing.T) {
	const name = "a\u202e"
	handle := answerWithState(&meridianv1.LockState{Name: name, Held: true, Token: 1, WaiterCount: 1, Label: name, Value: []byte("\x1b[2J\nforged")})
	for _, commandLine := range []string{"get ns/" + name, "status ns/" + name, "list locks ns", "list waiters ns", "list sessions ns"} {
		output := runCommandLine(t, handle, commandLine, 0)
		require.Contains(t, output, `a\u202e`, commandLine)
		require.NotRegexp(t, "\u202e|\x1b|\nforged", output, commandLine)
	}
}

func TestValidateDistinguishesStaleToken(t *testing.T) {
	handle := func(request *meridianv1.Request, response *meridianv1.Response) {
		if request.Token != mockToken {
			response.Status = meridianv1.Status_STATUS_NOT_HELD
		}
	}
	runCommandLine(t, handle, "validate ns/a "+mockTokenText, 0)
	runCommandLine(t, handle, "validate ns/a 1", exitNotHeld)
}
