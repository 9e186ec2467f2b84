# Rotating the key file

## Problem

A pool's key is wrapped with the key file, which could never change. After a rotation, each controller must be able to unlock each pool, whatever crashed during it.

## Options

| Option | Result |
|---|---|
| The command sends a new key, and controllers write their key files | One step. But the key crosses the network and a manager, controllers must write their configuration directory, and a stolen token would choose the key. |
| The mailbox holds the pool's key wrapped twice | A format change, and still a second step to drop the old one. |
| The operator puts `KEY_FILE.new` on the controllers, which try both files | Chosen. The mailbox keeps its one field, and either value of it is safe as long as both files exist. |

The command first has every controller load the file, and compares their fingerprints. Only then does each owner write its mailbox. A controller of 6cec25df never reads the second file, so a mixed pair is refused.

## What the old key still opens

A majority is not enough. The third shelf would keep the old wrapped key, and `takeover --accept-data-loss` can restore the mailbox from it after the operator has destroyed the old key. Each shelf also has two slots.
So the owner writes the record twice, and waits for all three shelves each time. The test searches the mailbox files for the old bytes.

A controller keeps every key that it has read until it stops. An operator who overwrites the key file first can therefore still rotate, and `rolling-restart` refuses until then.
