# Wake-ups and stalls with I/O threads

A second reading of the I/O threads found three properties of an inline socket that they had lost. None
can change data; each can cost time.

## A drain could fail to wake the loop

The drain of less than 64 KiB did not wake a blocked loop, on the assumption that no handler waits for so
short a queue. But the handler reads the queue's size when it sends, and the stream read it again at the
end of the iteration. If the thread sent the earlier bytes in between, a paused handler waited for a drain
that counted as short. A shelf's loop has no periodic wake-up, so that lasted until its next event.

- Waking the loop for every drain is exact, but costs a wake-up for each reply.
- Reading the size in `send()` closes this race, but keeps the assumption about every handler.
- Chosen: the I/O thread wakes the loop 1 ms after a short drain, if the loop has not taken it by then.

## Timeouts could overtake input after a freeze

A loop reads its sockets before its timers fire, so a process that resumes after SIGSTOP or a pause of its
virtual machine does not take its peers for dead. With the sockets on other threads, the loop could resume
first and fire the timeouts. After a gap of 50 ms between iterations, it now waits until each I/O thread
has polled its sockets. A loop with a shorter gap pays one comparison.

## A stopped I/O thread could count as idle

Hang detection skips a thread that is blocked and has no callbacks. A thread whose streams only answer
requests, such as NVMe I/O queues, gets no callback while it reads nothing. The loop now posts an empty
callback to each I/O thread in every 10 ms window. These threads exist only under load, so an idle
controller pays nothing.
