# A gateway's first restart after an upgrade refused its clients

A model that had not written the code found it. Two current gateways had attached a shared volume before the pair reached feature
level 4. After a restart on `SIGTERM`, a client that had read all replies got `EPERM`.

**Cause.** Writable mappings are counted only after a volume's first counted join, so the record could not rule out an unmapping.

**Fix.** `begin_strict_fences` counts one join for each shared volume that several boots have attached. Running gateways refresh their records.

**Test.** `tests/reproducers/clients/upgrade_fails_writers_of_current_gateway.py`.

**Cost.** A b565d36 gateway of such a volume [never refreshes its records](1355-earlier-gateways-record-refuses-the-only-writer.md), so its
clients are refused after its next restart even if the other host has left.
