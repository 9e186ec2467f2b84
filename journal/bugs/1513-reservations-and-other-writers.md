# Reservations and resets ignored other writers

A model that had not written the code found the first two, and showed the third, which was a documented limit.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An initiator that the claim excluded could reserve, and locked out a gateway of the same host. | `check_reserver` compared only host names. | It applies the rule for writes. | `initiator_without_claim_reserves_volume.py` |
| A preempted host's reset aborted the holder's commands. | Write access for resets ignored persistent reservations. | It includes them. | `ResetOfAnExcludedHostDoesNotAffectTheHolder`, `preempted_host_aborts_holders_commands.py` |
| A RESERVE(6) ended silently at a handover, and did not exclude NVMe hosts. | Only the owner's SCSI port knows of it. | The holder gets a reset, and the router checks NVMe requests. | `HolderOfAReserve6GetsAResetAtAHandover`, `reserve6_does_not_exclude_other_writers.py` |
| A gateway overwrote the sector of a RESERVE(6) holder. | A refusal of its write must be journaled, and the pool did not know of the reservation. | The write path asks the SCSI port. An initiator that a gateway's claim excludes cannot reserve. | `reserve6_does_not_exclude_gateway.py` |

**Cost.** None. A new boot [may still register](1724-a-new-boot-could-not-register.md).

**Left.** Gateways and library clients can still read under a RESERVE(6).
