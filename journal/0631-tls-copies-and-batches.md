# TLS copies, batches and system calls

## Problem

With the [faster cipher](0630-tls-cipher.md), 256 KiB messages spent 24% of their CPU time in the cipher, 17% in
`memmove`, 10% in the rest of OpenSSL and 44% in the kernel. A byte is copied up to three times before `sendmsg` and
twice after `recv`. A large send was encrypted whole before its first system call, so it left the 1 MiB L2 cache.

## Experiments

Each row is one change alone: `stream_benchmark`'s user and kernel time per message, relative to no change, over three
runs. The variants of a run shared one CPU at the same time. The kernel samples the split between user and kernel
time, which varied by 20% between equivalent variants, so only the sum is compared. It is good to about 0.03.

| Change | 100 B, depth 1 | 8 KiB, depth 1 | 8 KiB, depth 16 | 256 KiB, depth 4 | Kept |
|---|---|---|---|---|---|
| Write to the socket once 256 KiB are queued | 0.99 | 1.00 | 1.02 | 0.93 | Yes |
| The same at 128 KiB | 1.01 | 1.02 | 1.01 | 0.96 | No |
| The same at 64 KiB | 1.01 | 1.02 | 1.10 | 1.00 | No |
| `sendmsg` for each record, without the copy to the socket's queue | | | 1.49 | 1.16 | No |
| Decrypt and deliver 64 KiB at a time | | | 1.01 | 0.88 | Yes |
| The same with 32 KiB | | | 1.02 | 0.92 | No |
| `recv` 128 KiB instead of 256 KiB | 0.99 | 1.04 | 1.02 | 0.97 | No |
| `recv` 64 KiB | 0.98 | 1.01 | 1.15 | 0.91 | No |
| No `SSL_read` once the ciphertext is used up | 0.99 | 0.99 | 1.02 | 1.01 | Yes, as it is no more code |
| Give parts of 8 KiB or more their own records, without the copy to the plaintext queue | 1.00 | 1.13 | 1.32 | 1.00 | No |
| OpenSSL's read-ahead, for one BIO read per record | 0.99 | 0.98 | 1.00 | 0.99 | No |
| glibc's `memmove` without `rep movsb` | 1.00 | 1.01 | 1.12 | 1.14 | No |

The guess that copies should go was wrong: a further record or system call costs more than the cached copy that it
saves, so **no copy was removed**. What pays is to keep the copies in the cache.

- OpenSSL 3.0 always copies into its write buffer and out of its read buffer. A `recv` straight into a large read
  buffer was not built, because `ssl3_read_n()` moves all remaining input to the front for each record.
- libipsec-mb's one-call interface would save 20 to 45 ns per record over the streaming one, also on six threads.
- A message at depth 1 takes one `sendmsg` and one `recv`. `epoll_ctl` runs only when a socket blocks or pauses, and a
  stream starts one timer per iteration, not per send. Nothing was changed there.

Written batches count in `get_queued_bytes()` until the iteration ends. Otherwise `MirrorSender::send_backlog()`, which
sends until 256 KiB are queued, could encrypt a whole journal in one iteration for a partner that keeps up.

## Result

Means of three runs, in µs of user + kernel time to send and receive one message:

| Message | Before | Cipher | Cipher and batches | ns per byte, before | ns per byte, after |
|---|---|---|---|---|---|
| 100 B, depth 1 | 3.3 + 6.8 | 2.7 + 6.6 | 2.4 + 6.7 | 101 | 91 |
| 8 KiB, depth 1 | 10.3 + 9.1 | 5.0 + 8.7 | 5.3 + 8.1 | 2.37 | 1.64 |
| 8 KiB, depth 16 | 10.7 + 4.8 | 4.8 + 3.6 | 5.1 + 3.4 | 1.89 | 1.04 |
| 256 KiB, depth 4 | 362 + 190 | 180 + 196 | 166 + 142 | 2.11 | 1.17 |

Of the remaining user time at 8 KiB and depth 16, the cipher takes 45%, OpenSSL's record layer 22% and copies 21%.
Only a record layer of our own would remove most of the last two.
