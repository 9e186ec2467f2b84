# Backup images without an identity

**Found** by models that had not written the code. `back_up_snapshot.sh` exited with 0 after it had replaced the only image by an empty one, when BASE was the snapshot itself, and after it had built on
the image of another site's snapshot with the same name. A power loss after a backup lost the image's name. A volume of 33 TiB had no backup.

**Cause.** The script knew images only by their file names, did not sync the directory, and had a fixed cluster size.

**Fix.** An image stores its snapshot's UUID, as the name of an empty qcow2 bitmap, so that the two cannot be separated as a second file could. An existing image must have the UUID or else the contents of the snapshot, to be
a base or to count as the result. The comparison of contents keeps the chains of earlier images usable. No image is replaced. The cluster size follows the volume's size.

A second model then found that a base without its own backing file was accepted, which is now refused.

**Cost.** The first incremental backup on an image without a UUID reads its base in full.

**Tests.** `tests/interop/test_backup_script.py`.
