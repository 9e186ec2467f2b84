# Three reproducer verdicts could be wrong

A model that had not written the scripts found these by reading. None was seen in a run.

| Scripts in `tests/reproducers` | Cause | Fix |
|---|---|---|
| Most of `takeover` | They caught only a few exception types. Any other, such as a command's timeout, gave status 1, which means that the bug shows. | `run_script` in `pair_support.py` gives status 2 for every exception, as in the other directories. |
| `takeover/hung_store_worker_is_not_detected.py` | It went on if the journal was not half full after 10 s, and could pass without its trigger. | It waits for 60 s, and then gives status 2. |
| `manager/unreadable_blocks_stop_writes_of_other_volumes.py` | It tried the undamaged volume once, at the first failed checkpoint. If later ones succeeded for a while, it gave status 0, against its strict mark. | It gives 0 only if those writes complete after the last round of damage. |
