"""Runs one trigger of a script as a test of its own."""

import runpy
import sys


def run_variant(module_name, trigger_option, *common_options):
    """Run the sibling script module_name with trigger_option, which --control leaves out."""
    # The script has its own --control, and executes sys.argv again in a network namespace.
    sys.argv[:] = ["--no-trigger" if word == "--control" else word for word in sys.argv]
    sys.argv += common_options
    if "--no-trigger" not in sys.argv:
        sys.argv.append(trigger_option)
    runpy.run_module(module_name, run_name="__main__")
