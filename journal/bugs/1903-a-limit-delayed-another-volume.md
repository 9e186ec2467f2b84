# A limit delayed another volume after a takeover

A model that had not written the code found it. A volume without a limit fell to 13 writes per second.

**Cause.** A resent request could not be deferred, so those of a limited volume waited in the controller and held the session's window.

**Fix.** A resent read accepts deferral. If a resent write still holds up another volume after a second, the client sends `resume_writes`.
The pool then journals a refusal for each waiting write, and the client repeats it under a new ID, which can be deferred.

**Test.** `tests/reproducers/clients/limit_delays_other_volume_after_takeover.py`.

**Cost.** Those writes are sent once more.
