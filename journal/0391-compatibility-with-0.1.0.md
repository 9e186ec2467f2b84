# Testing against release 0.1.0

## Problem

The handshake demands an exact version, and the only compatibility test opened one small stored cluster.

## Options

| Option | Judgement |
|---|---|
| Raise the handshake's version, and accept a range | A 0.1.0 server refuses any other version, so a new gateway or command could not reach a pair that is not upgraded yet. |
| Hide a feature level in the nonce | Works with 0.1.0, but nothing needs it before the first message. |
| Keep version 1, extend messages additively, and gate stored records on the pool's level (entry 0311) | Chosen. |

Archives of stored data cannot show that an old gateway survives an upgrade, so the tests build 0.1.0 from
the repository's history. A unity build takes about 8 CPU minutes.

## Findings

- Host files listed every setting, and 0.1.0 refuses one that it does not know. The first new setting would
  have broken each old gateway at its next `host rotate`. Host files now hold only what hosts use.
- `rolling-restart` would have restarted one controller and then waited for a mirror that must never
  form. It now refuses a 0.1.0 pair before its first step.
- A cluster file of 0.1.0 does not show whether its `nvme_address` was generated or chosen. Closing those
  ports at the upgrade would cut off running hosts, so the changelog has a step instead.
