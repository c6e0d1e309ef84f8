package supervisor

// A signal to the caller's group, as from Ctrl-C, has already reached the command, and many programs skip their cleanup
// at a second one. A signal to the supervisor alone must be forwarded. Go does not reveal a signal's sender, so an idle
// process in that group, the witness, tells the two apart.

import (
	"encoding/json"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"
)

const (
	// witnessName is the witness's argv[0].
	witnessName = "lock-witness-v1"
	// witnessTimeout bounds both the wait for an answer, and the age of a signal that counts as the supervisor's.
	witnessTimeout = time.Second
)

// witness is a child of the supervisor. The zero value has received no signal.
type witness struct {
	child   *exec.Cmd
	queries *os.File
	answers <-chan bool
}

// startWitness returns the zero value without a caller's group, or after an error: a signal is then at worst duplicated.
func startWitness(caller callerGroup) witness {
	if caller.ID == 0 {
		return witness{}
	}
	child := &exec.Cmd{Args: []string{witnessName}}
	queries, answers, err := startConnectedChild(child)
	if err != nil {
		return witness{}
	}
	return witness{child, queries, receiveMessages[bool](answers)}
}

// hasReceived reports whether the witness has just received that signal too.
func (w *witness) hasReceived(received syscall.Signal) bool {
	if w.child == nil {
		return false
	}
	_ = json.NewEncoder(w.queries).Encode(received) // A dead witness also closes answers.
	select {
	case answer := <-w.answers:
		return answer
	case <-time.After(witnessTimeout):
		w.stop() // Its late answer would be taken for that of the next query.
		return false
	}
}

func (w *witness) stop() {
	if w.child != nil {
		w.queries.Close()
		_, _ = w.child.Process.Kill(), w.child.Wait() // It may be stopped, or may have ended.
		*w = witness{}
	}
}

// runWitnessIfRequested returns at once, unless this process is a witness.
func runWitnessIfRequested() {
	if len(os.Args) != 3 || os.Args[0] != witnessName {
		return
	}
	runtime.LockOSThread() // The kernel prefers the main thread for a signal, whose handler then precedes the read of the query.
	signals, queries := NotifySignals(), make(chan syscall.Signal)
	go answerQueries(signals, queries, json.NewEncoder(openInheritedPipe(os.Args[2])))
	var queried syscall.Signal
	for decoder := json.NewDecoder(openInheritedPipe(os.Args[1])); decoder.Decode(&queried) == nil; {
		barrier := make(chan os.Signal, 1)
		signal.Notify(barrier, queried)
		signal.Stop(barrier) // It returns once every handled signal is in its channel.
		queries <- queried
	}
	os.Exit(0)
}

func answerQueries(signals <-chan os.Signal, queries <-chan syscall.Signal, answers *json.Encoder) {
	receiptTimes := map[os.Signal]time.Time{}
	for {
		select {
		case received := <-signals:
			receiptTimes[received] = time.Now()
		case queried := <-queries:
			for len(signals) > 0 {
				receiptTimes[<-signals] = time.Now()
			}
			_ = answers.Encode(time.Since(receiptTimes[queried]) < witnessTimeout) // A dead supervisor also ends the queries.
		}
	}
}
