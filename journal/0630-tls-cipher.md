# The TLS cipher

## Problem

At the deployed peak a host's byte crosses TLS about seven times on each side. An I/O thread spent 25% of its time
in libcrypto. OpenSSL 3.0's AES-128-GCM does 3.5 GB/s on this CPU, because it uses no vector AES instructions.
Intel's libipsec-mb does 9.8 GB/s on 16 KiB records.

## Options

| Option | Verdict |
|---|---|
| A newer OpenSSL | Not in Debian 12. |
| An `ENGINE`, or a provider in OpenSSL's default library context | Both are global, so they would change the cipher of a program that links `libpairstore`. |
| Our own record layer after the handshake | Not built. It would save two more copies, but sequence numbers, alerts and key updates would be our code. |
| A built-in provider in a private library context | Chosen. The handshake, the record layer and the wire format stay OpenSSL's. |

## Design

`gcm_provider.cc` implements only the calls of `tls13_enc()` and `derive_secret_key_and_iv()`, which were read in the
source of OpenSSL 3.0.20, and fails on any other sequence. A record without a new nonce or with a short tag is thus
an error. `CRYPTO_memcmp` compares tags, and the key schedule is wiped with its context.

- CMake links libipsec-mb on x86-64 only. The property query `?provider=pairstore` is optional, so OpenSSL picks its
  own cipher elsewhere, and also where the provider does not load: on a virtual CPU without AES-NI, or if the
  library's known-answer tests fail.
- The library's header aligns the key schedule only if the macro `LINUX` is defined. A `static_assert` checks that.
- The private context loads no providers from `openssl.cnf`.
- The management API and etcd clients keep the default context. They carry no volume data.

## Result

`stream_benchmark tls PORT CONNECTIONS DEPTH BYTES 5`: user CPU time to send and receive one message, in three runs.
Other jobs kept the 32 vCPUs at a load average of 50, and alternate runs of one binary differed by a factor of two.
So both binaries of a run shared one CPU at the same time: compare the columns position by position.

| Message | Connections | Depth | OpenSSL, µs | libipsec-mb, µs | Ratio of sums |
|---|---|---|---|---|---|
| 100 bytes | 8 | 1 | 4.9, 3.6, 2.7 | 3.2, 3.7, 2.5 | 0.84 |
| 8 KiB | 8 | 1 | 9.7, 7.9, 5.6 | 3.8, 3.8, 3.0 | 0.46 |
| 8 KiB | 8 | 16 | 7.1, 11.5, 13.2 | 3.0, 5.0, 5.5 | 0.42 |
| 256 KiB | 4 | 4 | 227, 233, 242 | 112, 134, 102 | 0.50 |

At 256 KiB that is 0.89 ns per byte before and 0.44 after. Kernel time did not change: 0.4 ns per byte, and 7 µs for
a message with system calls of its own.
