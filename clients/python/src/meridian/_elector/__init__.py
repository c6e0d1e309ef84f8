"""The section Election sets of docs/protocol.md."""
