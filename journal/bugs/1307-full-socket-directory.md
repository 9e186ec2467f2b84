# A full socket directory kept QEMU from resuming

Found by a model that had not written the code. With the socket's file system full, a restarted gateway refused every handshake.

Cause: each handshake rewrote `SOCKET.clients`. Fix: a client whose record is already in the file needs no write. A new client is still refused, because it would be unprotected.

Test: `tests/reproducers/daemon/full_socket_directory.py`. Cost: none.
