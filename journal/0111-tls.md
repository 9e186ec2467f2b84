# TLS

## Problem

Traffic between machines must be encrypted, without changing protocol code or the simulator.

## Design

An `Address` carries optional `TlsOptions`, which the cluster file determines, and the Linux runtime
wraps such a stream in `TlsStream`. Only the server presents a certificate. The client proves its key
in the existing handshake, inside the verified connection, so a host needs no private key. Full
16 KiB records are encrypted at once, and the rest at the end of the loop iteration. Kernel TLS was
not tried.

## Bugs that the unit tests found

- `SSL_want_read()` stays true after a fatal record error, so a server never closed a plaintext
  connection. The BIO's retry flag is the correct signal.
- A stream decrypts at most 128 records per iteration. Pausing the socket until the next iteration
  lost the remaining records if the peer closed meanwhile.

## Cost

docs/security.md has the figures, from a shared and overloaded machine: TLS halves the write rate of
one pool. The owner's loop needs about 15 µs more per write. By estimate, it passes each 4 KiB
through the cipher more than five times: from the host, to the mirror, to two disk logs, and to the
stripes with parity. `openssl speed` gave 1.66 GB/s for AES-128-GCM under the same load, at which
22 KiB take 13.5 µs. The cipher thus explains most of the cost, and a gain needs a faster GCM
implementation or other threads, not fewer copies.
