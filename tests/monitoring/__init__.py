"""Tests of the metrics, the alert rules and the dashboard."""
