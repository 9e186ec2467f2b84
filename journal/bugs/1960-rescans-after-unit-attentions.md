# Linux missed a resize and a change to read-write

A model that had not written the code found it.

**Symptom.** A path kept its old size if the volume grew while its controller was down. A device stayed read-only after `volume map`.

**Cause.** `90-pairstore.rules` rescanned only for CAPACITY DATA HAS CHANGED. A recovered session reports a reset, and a remapping MODE PARAMETERS
CHANGED.

**Fix.** The rule covers all three.

**Tests.** `linux_misses_resize_and_remap.py`, also with `--remap`.

**Cost.** One rescan of each LUN after a login. Hosts need the new file.
