# `takeover` left the automatic giveback on

A model that had not written the code found it. After a crash and restart of a controller, `takeover` of it exited with 0, and its
pool still returned by itself.

**Cause.** The command sent nothing for a pool that the partner already served.

**Fix.** It asks that owner to set `is_giveback_manual`, and waits until that has a majority. The first version also did that for a
`rolling-restart` that was then refused, which `test_one_idle_gateway_of_two_with_the_cluster_file_vetoes_giveback` caught.

**Test.** `tests/reproducers/takeover/takeover_leaves_automatic_giveback_armed.py`

**Cost.** After `takeover` of a dead controller, its pools return only by `giveback`, as documented. An owner of an earlier
release is not asked.
