# An isolated instance fenced its successor

A model that had not written the code found it. A replaced process that was cut off from one pool opened a volume in another.

**Cause.** A pool that did not answer counted as confirming that the process was not fenced.

**Fix.** While one of its pools is silent, a process enters a new pool only if that has never had its instance name.

**Test.** `tests/reproducers/clients/isolated_fenced_instance_fences_its_successor.py`.

**Cost.** A rightful successor looks the same, so its `open_volume` also fails with `kTimeout` until the silent pool answers.
