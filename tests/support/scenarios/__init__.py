"""Setup steps, loads and assertions that several test modules share."""
