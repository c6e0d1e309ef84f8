# A Java client never reconnected after its thread limit

An independent model-run test of the clients closed a connection during 2 s in which no thread could start. Every later call failed.

The dialer's thread failed to start, and nothing scheduled another pass. A failed start of a dialer, lookup, reader or writer now counts as a
failed attempt. There is no cost.

Test: `clientReconnectsAfterThreadLimit`.
