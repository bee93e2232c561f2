"""The operator's commands and procedures."""
