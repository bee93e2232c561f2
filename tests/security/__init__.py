"""Authentication, roles, TLS, the audit log, and invalid input."""
