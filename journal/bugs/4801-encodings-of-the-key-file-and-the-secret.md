# Encodings of the key file and the secret

## Problem

Both files were used as their bytes, without surrounding whitespace. A key that an editor had saved with a byte order mark was therefore
another key than its 64 characters, and a pool stayed offline once the file was restored from those.

## The key

New pools are wrapped with the visible characters, in lower case if they are hexadecimal. The key wrap has an integrity check, so
unwrapping can try several candidates without a wrong result: the normalized text, the file's bytes, and the text in both cases with a UTF-8
mark or in UTF-16. A pool that 6cec25df created with any of those files opens with the clean one. Nothing is rewrapped.

## The secret

The secret protects no stored data, but hosts' handshake keys, NVMe and CHAP secrets and tokens derive from it, and nothing tells a node which form its cluster has used.

| Option | Result |
|---|---|
| Accept both forms | Every derivation needs two candidates, in four protocols, and a client must retry with the other form. Rejected. |
| Refuse a file with a mark | An existing cluster with such a file cannot restart, and the file does not work like a clean one. |
| A setting in the cluster file | 6cec25df refuses an unknown key, so the setting cannot be made before the upgrade. |
| Ignore only a mark at offset 0 | Chosen. 6cec25df strips an empty first line and keeps the mark behind it, as this release does, so that one edit before the upgrade keeps the secret for both. |

An operator who omits that step loses nothing: the new command line cannot authenticate to the old nodes, so `rolling-restart` restarts none.
