# Three overloads remain

A model that had not written the code reproduced them. No fix of the first two has been tried. Each test is expected to fail.

| Test in `tests/reproducers/history` | How it shows |
|---|---|
| `full_journal_on_slow_disks_pauses_hosts.py` | Hosts paused for about 20 s. |
| `abrupt_cap_of_all_shelves_pauses_hosts.py` | The same, in some runs. |
| `move_with_snapshots_does_not_end.py` | The move does not reach its cutover within 90 s. It [now ends later](../6500-moves-under-nvme-and-iscsi-hosts.md#a-move-between-slow-pools). |

The scripts' docstrings have the triggers. A limit on the pacing delay of one request might bound the first two.
