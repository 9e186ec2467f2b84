# A forked child's exit aborted its parent

Found by a model that had not written the code. A child that never used the library returned from `main`, and the parent aborted in its next large write.

Cause: the child's destructor removed sockets from the epoll instance that both processes share.

Fix: the library counts forks. In a child, an inherited `Cluster` is not torn down, and its calls fail with `kFailedPrecondition`.

Test: `tests/reproducers/clients/child_exit_breaks_parents_cluster.py`. Cost: none.
