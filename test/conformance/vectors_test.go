package conformance_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// backgroundOperations may arrive at any time, so only a step that expects one sees it.
var backgroundOperations = []string{"OPERATION_RENEW", "OPERATION_ABANDON_SESSION", "OPERATION_UNWATCH", "OPERATION_DESCRIBE_HOST", "OPERATION_POLL_ELECTION_SET", "OPERATION_PING"}

// vectorFile and vectorStep have the format that vectors/README.md defines.
type vectorFile struct {
	Standbys bool
	Prefixes map[string][]vectorStep
	Vectors  []struct {
		Name, Prefix string
		Steps        []vectorStep
	}
}

type vectorStep struct {
	Call, Request, Respond, Event, Result fields
	Events                                []fields
	As, To, Of, Disconnect, Closed        string
	Gateway                               *int
	Faults                                *map[int]string
	Sleep, Quiet                          time.Duration
	After, Pause                          time.Duration
	Pending                               string
	Restart                               *[]string
}

type fields = map[string]any

func readVectorFiles(t *testing.T) map[string]vectorFile {
	paths, err := filepath.Glob("vectors/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	files := map[string]vectorFile{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		decoder := yaml.NewDecoder(bytes.NewReader(text))
		decoder.KnownFields(true)
		var file vectorFile
		require.NoError(t, decoder.Decode(&file), path)
		files[strings.TrimSuffix(filepath.Base(path), ".yaml")] = file
	}
	return files
}

// vectorRun executes the vectors of one file in turn, each in a namespace of its own.
type vectorRun struct {
	*driver
	gateways      *scriptedGateways
	driverPath    string
	lastRequestID uint64

	variables fields
	calls     map[string]*call
	requests  map[string]scriptedRequest
	// backlog has the requests that have arrived, and that no step has taken.
	backlog []scriptedRequest
	// lastActionAt precedes the latest call, response or event.
	lastActionAt time.Time
}

func runVectors(t *testing.T, driverPath string, file vectorFile) {
	r := &vectorRun{driver: &driver{t: t}, gateways: startScriptedGateways(t), driverPath: driverPath}
	r.gateways.acceptsStandbys.Store(file.Standbys)
	r.restartDriver()
	var position string
	defer func() {
		r.killProcess() // Nothing would answer its CLOSE_SESSION.
		if t.Failed() {
			t.Log(position)
		}
	}()
	for vectorIndex, vector := range file.Vectors {
		r.calls, r.requests, r.backlog = map[string]*call{}, map[string]scriptedRequest{}, nil
		r.variables = fields{"ns": fmt.Sprint("vector-", vectorIndex)}
		for index, address := range r.gateways.addresses {
			r.variables[fmt.Sprint("gateway", index)] = address
		}
		require.True(t, vector.Prefix == "" || file.Prefixes[vector.Prefix] != nil, "unknown prefix %q", vector.Prefix)
		prefix := file.Prefixes[vector.Prefix]
		for index, step := range slices.Concat(prefix, vector.Steps) {
			position = fmt.Sprintf("in vector %q, at step %d after its prefix", vector.Name, index+1-len(prefix))
			r.executeStep(step)
			require.GreaterOrEqual(t, time.Since(r.lastActionAt), step.After)
		}
		r.completeRoundTrip()
	}
}

// completeRoundTrip keeps the events of one vector from reaching the calls of the next.
func (r *vectorRun) completeRoundTrip() {
	r.variables, r.backlog = fields{"ns": "barrier"}, nil
	for _, step := range []vectorStep{
		{Call: fields{"operation": "get", "paths": []any{"${ns}/a"}}},
		{Request: fields{"operation": "OPERATION_GET"}},
		{Respond: fields{"state": fields{}}},
		{Result: fields{}},
	} {
		r.executeStep(step)
	}
}

func (r *vectorRun) restartDriver(variables ...string) {
	r.killProcess()
	r.lastRequestID = 0
	environment := devcluster.ClientSettings{Endpoints: r.gateways.addresses}.FormatEnvironment()
	r.driver = startDriver(r.t, []string{r.driverPath}, slices.Concat(environment, variables, []string{"MERIDIAN_HOST_ID=" + vectorHostID}))
}

func (r *vectorRun) executeStep(step vectorStep) {
	if step.Pause > 0 {
		defer r.pauseProcess(step.Pause)()
	}
	switch {
	case step.Call != nil:
		r.startCall(step)
	case step.Result != nil:
		r.checkResult(step)
	case step.Request != nil:
		r.checkRequest(step)
	case step.Respond != nil:
		r.sendResponses(r.requests[step.To], r.requests[step.To].Id, step.Respond)
	case step.Event != nil:
		r.sendResponses(r.requests[step.To], 0, step.Event)
	case step.Events != nil:
		r.sendResponses(r.requests[step.To], 0, step.Events...)
	case step.Quiet > 0:
		r.checkQuiet(step)
	case step.Disconnect != "":
		r.requests[step.Disconnect].socket.Close()
	case step.Closed != "":
		r.waitForClose(r.requests[step.Closed].closed)
	case step.Faults != nil:
		r.gateways.faults.Store(step.Faults)
	case step.Restart != nil:
		r.restartDriver(*step.Restart...)
	default:
		require.Positive(r.t, step.Sleep, "the step has no action")
		time.Sleep(step.Sleep)
	}
}

// pauseProcess stops the client. The result lets it continue after duration.
func (r *vectorRun) pauseProcess(duration time.Duration) (resume func()) {
	require.NoError(r.t, r.process.Signal(syscall.SIGSTOP))
	var status syscall.WaitStatus
	_, err := syscall.Wait4(r.process.Pid, &status, syscall.WUNTRACED, nil) // Signal delivery is asynchronous.
	require.NoError(r.t, err)
	return func() {
		time.Sleep(duration)
		require.NoError(r.t, r.process.Signal(syscall.SIGCONT))
	}
}

func (r *vectorRun) startCall(step vectorStep) {
	arguments := r.expandVariables(step.Call).(fields)
	if name, found := arguments["target"].(string); found {
		arguments["target"] = r.calls[name].input.ID
	}
	var input command.Command
	decoder := json.NewDecoder(bytes.NewReader(r.encodeJSON(arguments)))
	decoder.DisallowUnknownFields()
	require.NoError(r.t, decoder.Decode(&input))
	r.lastActionAt = time.Now()
	started := r.sendCommand(input)
	r.calls[""], r.calls[step.As] = started, started
}

func (r *vectorRun) checkResult(step vectorStep) {
	finished := r.calls[step.Of]
	r.waitForClose(finished.done)
	expected := r.expandVariables(step.Result).(fields)
	expected["error"] = cmp.Or(expected["error"], "")
	requireMatch(r.t, "result", expected, r.decodeJSON(r.encodeJSON(finished.result)))
}

func (r *vectorRun) checkRequest(step vectorStep) {
	request, found := r.takeRequest(step.Request["operation"].(string), stepTimeout)
	for deadline := time.Now().Add(stepTimeout); found && request.Standby && request.gatewayIndex != *step.Gateway; {
		request, found = r.takeRequest(request.Operation.String(), time.Until(deadline))
	}
	require.True(r.t, found, "no request has arrived")
	require.NoError(r.t, protocol.ValidateRequest(request.Request))
	if !slices.Contains(backgroundOperations, request.Operation.String()) {
		require.Greater(r.t, request.Id, r.lastRequestID, "request IDs must rise")
		r.lastRequestID = request.Id
	}
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(request.Request)
	require.NoError(r.t, err)
	actual := r.decodeJSON(encoded)
	requireMatch(r.t, string(encoded), r.expandVariables(step.Request), actual)
	if step.Gateway != nil {
		require.Equal(r.t, *step.Gateway, request.gatewayIndex, "the gateway's index")
	}
	r.requests[""], r.requests[step.As], r.variables[step.As] = request, request, actual
}

func (r *vectorRun) checkQuiet(step vectorStep) {
	request, found := r.takeRequest("", step.Quiet)
	require.False(r.t, found, "unexpected request %v", request.Request)
	if step.Pending != "" {
		_, isPending := r.driver.calls.Load(r.calls[step.Pending].input.ID)
		require.True(r.t, isPending, "call %q must have no result yet", step.Pending)
	}
}

// takeRequest returns the next request with operation if that is a background
// operation, and otherwise the next that is not one.
func (r *vectorRun) takeRequest(operation string, timeout time.Duration) (_ scriptedRequest, found bool) {
	isSelected := func(request scriptedRequest) bool {
		actual := request.Operation.String()
		return actual == operation || !slices.Contains(backgroundOperations, actual) && !slices.Contains(backgroundOperations, operation)
	}
	for deadline := time.After(timeout); ; {
		if index := slices.IndexFunc(r.backlog, isSelected); index >= 0 {
			request := r.backlog[index]
			r.backlog = slices.Delete(r.backlog, index, index+1)
			return request, true
		}
		select {
		case request := <-r.gateways.requests:
			if request.Namespace == "" || request.Namespace == r.variables["ns"] {
				r.backlog = append(r.backlog, request)
			}
		case <-deadline:
			return scriptedRequest{}, false
		}
	}
}

// sendResponses sends one frame.
func (r *vectorRun) sendResponses(request scriptedRequest, id uint64, contents ...fields) {
	var items []byte
	for _, content := range contents {
		response := &meridianv1.Response{}
		require.NoError(r.t, protojson.Unmarshal(r.encodeJSON(r.expandVariables(content)), response))
		response.Id = id
		items = protocol.AppendItem(items, response)
	}
	r.lastActionAt = time.Now()
	writeFrame(request.socket, items)
}

func (r *vectorRun) waitForClose(channel <-chan struct{}) {
	select {
	case <-channel:
	case <-time.After(stepTimeout):
		r.t.Fatalf("the step has not finished after %s", stepTimeout)
	}
}

// expandVariables returns a copy of value in which each ${NAME.FIELD} is replaced.
func (r *vectorRun) expandVariables(value any) any {
	switch value := value.(type) {
	case string:
		return os.Expand(value, r.formatVariable)
	case fields:
		expanded := fields{}
		for name, field := range value {
			expanded[name] = r.expandVariables(field)
		}
		return expanded
	case []any:
		expanded := make([]any, len(value))
		for index, element := range value {
			expanded[index] = r.expandVariables(element)
		}
		return expanded
	}
	return value
}

func (r *vectorRun) formatVariable(path string) string {
	var value any = r.variables
	for name := range strings.SplitSeq(path, ".") {
		value = value.(fields)[name]
		require.NotNil(r.t, value, "variable %q", path)
	}
	return fmt.Sprint(value)
}

func (r *vectorRun) encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	require.NoError(r.t, err)
	return encoded
}

func (r *vectorRun) decodeJSON(encoded []byte) (decoded fields) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	require.NoError(r.t, decoder.Decode(&decoded))
	return decoded
}

// requireMatch compares only the fields that expected has.
func requireMatch(t *testing.T, path string, expected, actual any) {
	if expectedFields, isMessage := expected.(fields); isMessage {
		require.IsType(t, fields{}, actual, path)
		for name, field := range expectedFields {
			requireMatch(t, path+"."+name, field, actual.(fields)[name])
		}
		return
	}
	expectedText, actualText := fmt.Sprint(expected), fmt.Sprint(actual)
	var minimum, maximum, number uint64
	if excluded, found := strings.CutPrefix(expectedText, "not "); found {
		require.NotEqual(t, excluded, actualText, path)
	} else if count, _ := fmt.Sscanf(expectedText, "from %d to %d", &minimum, &maximum); count == 2 {
		_, err := fmt.Sscan(actualText, &number)
		require.NoError(t, err, path)
		require.True(t, minimum <= number && number <= maximum, "%s is %d, expected %s", path, number, expectedText)
	} else {
		require.Equal(t, expectedText, actualText, path)
	}
}
