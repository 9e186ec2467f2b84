# A device returned protocol bytes as data

Found by a model that had not written the code. On Linux 6.12.124, `O_DIRECT` reads of `attach --device` returned the NBD reply magic
while the processes received timer signals. There was no fault.

## Cause

Read in that kernel's source. `nbd_send_cmd` runs in the submitting process. If the socket is full and a signal is pending,
`sock_alloc_send_pskb` fails, and the driver returns `BLK_STS_RESOURCE` with the header already sent. Under a scheduler,
`blk_mq_put_driver_tag` then frees the tag that the header names, and another request takes it. The first reply completes that
other request. If it is a read, the following replies become its data. If it is a write, it is acknowledged before the pool has it.

## Fix

The gateway gives each socket that it hands to the driver the largest send buffer, 2 GiB. The driver has at most 128 requests,
so a send never waits, and is never interrupted. That holds whatever scheduler udev selects, and on resumption. A new device also gets the
scheduler `none`, under which a request keeps its tag. That alone was not enough: udev can change it, and a change waits for
the queue, which on resumption waits for the gateway.

Still exposed: `nbd-client`, whose socket the gateway cannot configure, and a device with both another scheduler and `max_sectors_kb` above 4096.

Test: `tests/reproducers/clients/device_returns_wrong_data_under_signals.py`, which verifies writes by reading them back, also with `mq-deadline` and after a restart.

Cost: while the gateway is stalled, the kernel keeps a copy of up to 128 writes in the socket. Speed was not measured.

## The two histories of `nbd-client`

This is a model's judgement from the cause above and the driver's reply path. No experiment has tested it, and wrong data has been seen only with `attach --device`, before its fix.

The driver accepts a reply if the request that has the reply's tag is in flight and has its cookie. Each request counts its own cookies, so two can have the same handle.

| | Harmless | Harmful |
|---|---|---|
| 1 | The driver sends request A. | The same, but a signal interrupts it, and A loses its tag. |
| 2 | The gateway replies, and the driver completes A. | The gateway replies, and the driver does not read that yet. |
| 3 | Request B gets A's handle, and is sent. | The same. The driver then takes A's reply for B's. |

The gateway reads and writes the same bytes in both, and the device has the same scheduler. It sees two outstanding requests with one handle only if it happens not to have answered A yet.

**The exposure is often visible.** `SO_PEERCRED` gives the client's process ID, `/sys/block/nbdN/pid` that of the process that has connected a device, and `queue/scheduler` its scheduler.
So the gateway could refuse both histories. That was rejected: it would fail working devices on kernels without the bug, race with the udev rule, and miss a proxy, another PID namespace and a later change of the scheduler.
