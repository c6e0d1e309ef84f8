"""The retry, session and deadline rules of docs/design/protocol.md. All of it runs on one event loop."""
