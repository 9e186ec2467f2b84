# `takeover_possible` without a needed log disk

A model that had not written the code found it. A partner that had lost the pair link and its path to one shelf was shown as
ready, but waited for that shelf after the owner's crash. The wait for log disks had introduced this.

**Cause.** The status still accepted any two log disks.

**Fix.** Without a current journal, it requires each log disk that the mailbox does not exclude. The wait stays: the absent disk
can be the only one with a trace of the last write.

**Test.** `tests/reproducers/takeover/stale_mirror_waits_despite_takeover_possible.py`

**Cost.** That triple failure needs `takeover --from-disk-log`.
