# A reconnected NVMe path listed no namespaces

A model that had not written the code let a host with DH-HMAC-CHAP reconnect to a partner that had just resumed with a stale mirror.

**Symptom.** Identify succeeded with an empty list of NSIDs, for which Linux removes every namespace from the path.

**Cause.** An association got its namespaces at the end of the authentication. The partner had dropped its outdated view by then.

**Fix.** It gets them at Connect, from the view that admits it. Identify Namespace is refused until the view is current again.

**Test.** `reconnected_path_lists_no_namespaces.py`. The fix has no cost.
