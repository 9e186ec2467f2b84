# One fence for all paths of a replaced initiator

An initiator is known by its address, and each controller can see another one. Three histories let a replaced host with two networks write again.

| History | Cause | From feature level 5 |
|---|---|---|
| The replacement logs in only to the partner while the original has a session on the owner. | [The most recent partner address](bugs/2850-several-partner-addresses-left-the-original-unfenced.md) counted as the holder's. | A new partner address counts as the holder's only if the holder has logged out of the owner since its last one. Otherwise it is another boot, whose first write fences every path of the original. |
| A fence of b565d36 has no second address, and the fenced host returns before the holder's is recorded. | The fence admitted [an unknown address](bugs/2851-an-earlier-fence-admitted-the-second-address.md). | It refuses it until the holder has been connected to both controllers. |
| After a move to another pair, the fenced host reaches the controllers from swapped addresses. | The fence [kept the former pair's controller](bugs/3321-open-a-moved-fence-admits-swapped-addresses.md). | An import clears it, so the fence covers both. |

Refusing the replacement's login at the partner was the other option for the first row. It gives a host that has changed an address only one path, without a message at the host.

**Cost.** Each row has a harmless twin that now gets Reservation Conflict until `volume unfence`: a machine that changes its second address without a logout from the
owner, a holder that has never reached both controllers since the upgrade, and a holder that reaches another pair from new addresses. An error is better than a lost write.

## Limits that no node can decide

| Unsafe history | Twin with the same bytes |
|---|---|
| b565d36 has fenced address A1. The replacement writes from A2, and the fenced machine connects to the partner from B1, which no fence names. B1 writes after a takeover. | The holder has changed only its first address, and has kept B1. Refusing B1 means refusing every partner path of every holder with such a fence. |
| An NVMe host abandons one queue with a write in flight, retries it on another, and overwrites it. The original arrives over 4,096 writes later. | The host writes the first data again, on a queue that was idle. NVMe/TCP has no ping, so the only question that the target can ask is an error, which [failed healthy hosts](bugs/2251-path-errors-with-many-queues.md). A longer history only moves the bound. |

[Clones on different controllers](bugs/2006-nvme-clones-on-different-controllers.md) are a third such limit.
