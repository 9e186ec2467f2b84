# A running gateway was fenced as exited

A model that had not written the code found it. A plain `attach` fenced a gateway whose socket it could not see, and a read-only one fenced a writer at the same path in another container.

**Cause.** A socket path means nothing across mount namespaces, and a socket can be removed.

**Fix.** If the socket is absent, `attach` asks the pool whether it still hears from that gateway. A read-only gateway's sessions have no instance name,
and it [suspends](2516-reader-in-container-fences-paused-gateway.md) a writer at its own path if the pool no longer hears from it. Two writers at one path still count as a restart.

**Test.** `tests/reproducers/clients/running_gateway_fenced_as_exited.py`, also with `--unlink`, and `reader_in_container_fences_writing_gateway.py`.

**Cost.** Such an `attach` takes up to 3 s longer. A controller of an earlier release does not answer the question.
