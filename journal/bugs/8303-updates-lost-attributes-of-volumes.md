# Updates lost attributes of volumes

**Found** by a model that had not written the code. A replaced volume left the destination's locked schedule, the `shared` flag stayed that of the first copy, and a renamed volume stopped all updates.

**Cause.** A commit identified members by name, and set attributes only when it created a volume.

**Fix.** A commit finds each volume's predecessor by UUID or else by name, and passes its group, schedules, labels, limits and mappings on. It applies `shared` each time.

**Cost.** Feature level 6. A renamed volume is copied in full, and its earlier snapshots at the destination keep the old name.

**Tests.** `ReplicaAttributesTest`.
