"""Results of queries and updates, index builds, and expiry."""
