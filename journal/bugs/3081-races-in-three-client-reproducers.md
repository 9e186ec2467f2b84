# Races in three reproducers

A model that had not written the tests found them by reading, and confirmed each with an inserted delay. The product is unchanged.

| Script | Race | Fix |
|---|---|---|
| `backlog_fails_new_write_of_second_gateway.py` | If the gateway first received about 44 of the 48 reads, the rest stayed in its socket for seconds. `EIO` is then the documented answer. | The gateway is frozen while the reads are sent |
| `exit_after_move_releases_claim_of_running_process.py` | After 5 s the exiting process follows the move by itself, which is the [open case](2661-open-a-move-does-not-carry-a-writers-processes.md) | A released claim after such a delay is a failed set-up |
| `two_damaged_header_bytes_destroy_other_data.py` | A checkpoint between the write and the crash left no record to damage, so the script, which is marked "every run", exited with 0 | The data disks are throttled until the crash |
