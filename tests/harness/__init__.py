"""Runs real clusters through the command line. Only harness.fixtures imports pytest."""
