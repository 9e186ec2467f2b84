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
