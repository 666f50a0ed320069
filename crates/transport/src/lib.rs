//! Mutually authenticated TLS connections, framing and flow control.
