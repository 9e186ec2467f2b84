# NVMe hosts with many queues got path errors

A benchmark's test and a model that had not written the code found it.

**Symptom.** Unique writes and large deallocations of a healthy host got Internal Path Error.

**Cause.** `WriteHistory` refused every write of a queue whose last proof of use was older than the history.

**Fix.** A refusal requires an equal write of another queue and a later, overlapping one in the history.

**Tests.** `writes_on_many_queues_get_path_errors.py`, `large_deallocate_on_two_queues_never_ends.py` and `AnOverflowOfTheHistoryRefusesNoWrite`.

**Cost.** [A late write](1514-a-write-on-an-abandoned-queue.md) is recognized only within 4,096 writes of its retry.
