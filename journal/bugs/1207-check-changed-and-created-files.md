# `check` wrote to disk files, and passed empty shelves

Models that had not written the code found both. `check` changed every label of a stopped shelf. With empty shelf directories it created
24 files and printed "no defects".

**Cause.** It ran ordinary shelf servers on the files, and took three empty shelves for a new pool.

**Fix.** Its servers open only existing files, keep label writes in memory, and refuse every other client's reservation. Shelves without a pool are an error.

**Tests.** `cli/check_passes_unmounted_shelves.py` and `store/check_changes_disk_files.py`.

**Cost.** `check` fails for a pool that was never created, and cannot read a stopped shelf whose mailbox file is absent.
