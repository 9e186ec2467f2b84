# Known issue: shows in some runs.
"""A retry does not undo another host's write if the host's kernel has acknowledged the original's
completion, and the host has abandoned that queue without reading it.
--control loses the completion's packets instead.
"""

from reproducers.variant_support import run_variant

run_variant("retry_of_abandoned_queue_undoes_write", "--unread-completion")
