# Records that cannot be applied, and feature levels

## Problem

The mirror and the replay discarded the result of `apply_record`, because a refused command is a normal
result. An unknown record type or command was therefore acknowledged and dropped, and the mirror stayed `in_sync`.

## Telling the two apart

| Option | Why not |
|---|---|
| Treat some error codes as fatal | Misses a command that both releases know but decide differently. |
| Put the result in the command's header | The CRC is final before the command is applied, and applying it twice is not possible. |
| **A result record after each command** | Chosen. It costs 64 bytes per command, and commits with it. |

A newer field in a known command changes no result code, so unknown fields are refused too. The lite protobuf
runtime cannot report them. The full runtime would put a global descriptor pool into every program that links
`libpairstore`, so the build embeds the descriptors and `check_fields_known` walks the encoding. The owner applies the same check to
a client's command, or it would journal fields that it ignores and a newer partner obeys.

## Levels

The owner raises the level in the mailbox write that starts a resync. Every upgrade of a partner ends in one, and
that write is durable before the stream starts. Release 0.1.0 ignores the field, so the format version also rises,
at the first takeover.

A stream from a 0.1.0 owner is accepted. I first refused it, but its records must replay correctly in any case, and
a refusal leaves that owner without a mirror and retrying a resync every heartbeat.
