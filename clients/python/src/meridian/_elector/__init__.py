"""The section Election sets of docs/design/protocol.md."""
