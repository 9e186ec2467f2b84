"""Faults on real processes under recorded load. docs/guarantees.md maps promises to tests."""
