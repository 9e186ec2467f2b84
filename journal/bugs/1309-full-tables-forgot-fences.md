# Full tables forgot fences

Known limits, which a model that had not written the code reproduced. In each, a fenced writer wrote again after enough other writers had come and gone.

| Table | Script in `tests/reproducers/admitted` | When it is full now |
|---|---|---|
| 8 boots of a machine | `ninth_boot_lifts_fence_of_first.py` | Boot fences are not merged. At 4,096 writers and fences, a new boot is refused. |
| 256 NQNs of former hosts | `deleted_hosts_displace_nqn_fence.py` | Each new initiator name or read-write mapping of that volume starts fenced. |
| 256 expired clients | `expired_clients_displace_fence_of_paused_process.py` | The volume keeps the highest forgotten ID, and refuses expired clients up to it. |
| 4,096 instance names | `instance_names_displace_fence_of_replaced_gateway.py` | The same, for a name that the table lacks. |

The first three change replay, and need feature level 4. The table of names now forgets the session that ended first. It used to forget the lowest client ID, which with a bound would
have refused a long-running gateway at its first expiry.

Also tested by `StrictFencesTest` and `SessionTableTest`.

Cost: after an overflow, some writers that were never fenced must restart or be unfenced. Unlifted boot fences count toward the 16 KiB of a move's command.
