"""Memory, latency and tenant isolation under load."""
