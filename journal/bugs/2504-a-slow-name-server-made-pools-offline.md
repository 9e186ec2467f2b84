# `status` called pools offline while a name server was slow

A model that had not written the code found it. With the first of two name servers down, `status` said that both controllers were
down, while hosts wrote without a pause.

**Cause.** The lookup's 5 s counted against the request's timeout of 1 s.

**Fix.** The timeout of a command's request to a controller or shelf starts after the process's first lookup of that address, for
which it waits at most 11 s.

**Test.** `tests/reproducers/daemon/first_name_server_down.py`.

**Cost.** With a slow name server, a command can take that much longer than its `--timeout`.
