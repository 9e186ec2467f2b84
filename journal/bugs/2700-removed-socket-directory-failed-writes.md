# The removal of a socket's directory failed all writes

A model that had not written the code found it. With a second gateway attached, every write of a connected client got `EIO` once the
directory of its gateway's socket had been removed.

**Cause.** Beside another writer of the machine, a write requires that `SOCKET.clients` is saved, so that a later gateway trusts no outdated
record. The file could not be created.

**Fix.** `write_client_file()` succeeds if the directory does not exist. No outdated record remains then, so the refusal protected nothing.
Other failures, such as a full file system, still refuse the write.

**Test.** `tests/reproducers/clients/removed_socket_directory_fails_writes.py`.

**Cost.** None. A gateway that starts after the removal could not recognize the earlier clients before the fix either.
