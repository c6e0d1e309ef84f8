# The answer to an earlier request finished the standby probe

Before it dials a standby, a client probes its connection with a `PING`. The probe finished at any next input, so a slow
gateway passed it whenever an earlier answer arrived just after the probe was sent. The vector "A slow gateway postpones the
standby" failed in about 2% of runs per client, through the answer to the idle `PING`.

The probe now finishes at the answer to its own `PING`. The Go client matches the request ID. In the host agent and the
other three clients, the connection's `PING`s share ID 1, so they count the answers, which arrive in order. A unique ID there
would have routed the probe through the layer that allocates IDs.

`TestAnswerToAnEarlierPingDoesNotFinishTheProbe` fails without the fix.
