# GCM with 256-bit vectors

## Problem

A survivor reached 68 to 71% of the roofline. Earlier profiles came from Zen 4 and Zen 5 machines, where GCM took 11% and looked finished. The benchmark machines are Zen 3.
That CPU has VAES and VPCLMULQDQ for 256 bits, but no AVX-512, and libipsec-mb 1.3 uses those instructions only with AVX-512. It falls back to 128 bits, and is then hardly faster than OpenSSL.

| Encryption; decryption of a record, ns | OpenSSL 3.0 | libipsec-mb 1.3 | `vaes_gcm.cc` |
|---|---|---|---|
| Zen 3, 8 KiB | 2,338; 2,211 | 2,031; 1,960 | **1,146; 1,074** |
| Zen 3, 41 bytes | 370; 311 | 78; 44 | 122; 95 |
| Zen 4, 8 KiB | 2,684; 2,449 | **813; 719** | 1,117; 961 |

Each is the best of 20 series of 1,000 calls on cached data. The encryption has four parts, as a reply does.

## Options

| Option | Verdict |
|---|---|
| A library with such code | Debian 12's OpenSSL and libipsec-mb lack it, as measured above. |
| libgcrypt 1.10 for records from 4 KiB on | [No clear gain](#libgcrypt), so not kept. |
| Kernel TLS | The kernels at hand lack it ([0920](0920-tls-record-layer.md)). |
| Our own, with intrinsics (6ecd4f00) | Built and measured below. **Rejected**: unaudited cipher code does not belong in a hospital's storage, whatever it gains. |

That code is about 300 lines, without tables and without branches on secrets. Its tests compare it with OpenSSL at every record size, with 1,000 keys and sizes of associated data, and flip every bit of a message.

Each step encrypts 256 bytes and hashes another 256, with one reduction. Karatsuba's three multiplications replace four. A chunk that spans parts is gathered in the output, so no state of a partial block exists.

## Result

A survivor on a quiet Zen 3 VM with 32 vCPUs, deployed with 2 GiB pools on tmpfs and polling threads. One load switched between the variants in random order, six times for 250 ms each ([7102](7102-what-limits-a-survivor.md)). The roofline was 568,000 requests/s.

| | libipsec-mb | `vaes_gcm.cc` |
|---|---|---|
| Thousand requests/s, with the standard error | 386 ± 3 | 416 ± 4 |
| CPU per request, µs: servers; generator | 58.1; 12.0 | 53.2; 10.8 |
| The median of each 2 ms's longest latency in a burst of the target load, ms | 11.5; 8.0; 8.8 | 3.7; 3.3; 5.3 |

The roofline program uses libipsec-mb, and would gain from such a cipher too. So a library with this code would raise the rates on Zen 3 by about 8%, but not the product's share of the roofline.

Prefetching the input and output 512 or 2,048 bytes ahead gave 403 ± 7 and 417 ± 7, so it gains nothing.

## libgcrypt

On Zen 4, against libipsec-mb restricted to its AVX2 code, it took 6 to 23% less time for 8 KiB, and about three times as long for 41 bytes. That microbenchmark did not run on Zen 3.

There, a survivor carried 411,000 ± 6,000 requests/s with it, and 373,000 to 389,000 in four variants without it. But in the same load, two variants with another change gave 396,000 ± 8,000 with it and 395,000 ± 12,000 without.
The microbenchmark predicts 1 to 4%. That does not justify a second cipher context in each connection, and a further dependency of `libpairstore`. Commit e9e85e64 has the code.
