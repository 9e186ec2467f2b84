# The default export of a second socket was refused

Found by a model that had not written the code. A program read one volume, closed without `NBD_CMD_DISC`, and was refused the default export of another socket in the same directory.

Cause: the record of an idle close (journal/bugs/1308) also applied to the directory's other sockets. Fix: only the record of an interrupted connection does.

Test: `tests/reproducers/clients/default_export_refused_on_new_socket.py`.

Cost: a process that closes an idle connection, and then follows a changed symbolic link, reaches the new socket's default export, as in b565d36.
