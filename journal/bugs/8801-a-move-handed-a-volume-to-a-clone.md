# A move handed a volume to a clone of its writer

**Found** by a model that had not written the code.

**Effect.** A clone that the source refused reached the destination first. Its paths ended the move's wait, the writer was refused as a second machine, and the clone took the volume.

**Cause.** The destination had no claim before the activation, and ignored the writers in its images.

**Fix.** `match_incoming_writers` compares a machine with those writers. The writer displaces a clone that has no claim in the destination. Paths from another address with another
Host Identifier do not count, and are refused unless their subsystem has other volumes there.

**Cost.** If only one of the two differs, the machine may be the writer, so its paths count after 15 s. A writer that reaches the destination from another address delays its cutover by that.

**Left.** An iSCSI clone still gets the volume if the writer adds no path in those 15 s. The pool cannot tell it from a writer with a second interface.

**Tests.** `WriterDisplacesACloneThatReachedTheDestinationFirst`, `DestinationRefusesACloneWithItsOwnAddressAndHostIdentifier` and `moves/move_hands_volume_to_clone_of_running_host.py`.
