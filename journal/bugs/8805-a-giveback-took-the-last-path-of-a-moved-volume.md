# A giveback took the last path of a moved volume

**Found** by a model that had not written the code.

**Effect.** An NVMe host had a moved subsystem on one controller only. After 15 s both paths counted as live, so a giveback left that volume without a path.

**Cause.** A missing subsystem made a path `probing` only while its association was new.

**Fix.** It does so without a timeout if the host has every subsystem on the other controller.

**Cost.** The giveback waits until the host has connected that subsystem.

**Left.** A host that lacks a subsystem on both controllers has only the 15 s.

**Tests.** `PathWithoutTheMovedSubsystemVetoesAHandover` and `moves/giveback_takes_last_path_of_moved_volume.py`.
