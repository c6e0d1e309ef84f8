"""The retry, session and deadline rules of docs/protocol.md. All of it runs on one event loop."""
