package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestCopyOfAWaiterOmitsItsQueue(t *testing.T) {
	expectSimulatedFailure(t, simulation.CopyOfALongQueue, `one waiter caused a copy of \d+ bytes`)
}

func TestCopiesOfManyNamespacesShareMessages(t *testing.T) {
	expectSimulatedFailure(t, simulation.CopiesOfManyNamespaces, `namespaces caused \d+ messages to one secondary`)
}
