# What an upgrade may decide, and options that an older peer lacks

## Duplicate writes

The first start on a pool of 0.1.0 gave `--allow-duplicate-writes` to every NVMe host of a shared volume.
With no option given, a retry after one controller crash then overwrote another host's acknowledged write.

| Option | Verdict |
|---|---|
| Delete the grant | A dirty journal of f8caeae would replay to a different state, and the operator could not prevent write errors. |
| A list of mappings in the cluster file, copied into the lifetime record | The record must fit the 4 KiB that the journal reserves, and a pool can have 262,144 mappings. |
| A list that each write consults | A second source of grants, which `volume map` cannot revoke and on which partners can disagree. |
| **One Boolean setting, stored in the lifetime record** | Chosen. `volume map --read-only` before the upgrade excludes a single mapping. |

The field withholds the grant, so that a record of f8caeae, which lacks it, keeps its meaning. It cannot wait
for feature level 3, because the record is written before the first resync. It is therefore set only in a
first lifetime that finds mappings, and such a pool comes from 0.1.0 and has no mirror of f8caeae.

Generated cluster files list every setting, and a release refuses a key that it does not know. So settings
that are newer than f8caeae are written only if they differ from their defaults.

## Ignored options

| Older peer | Unknown input | Guard |
|---|---|---|
| Pool of f8caeae | Refuses a command with an unknown field | None needed |
| Pool of 0.1.0 | Ignores the field, but journals it, so a replay after the upgrade applies it | The manager refuses the command |
| Manager of either release | Refuses an unknown route or JSON member, on routes that read a body | `move cancel --accept-data-loss` was the only option on a route that read none. The command checks the release. |
| Controller or shelf of either release | Refuses an unknown operation or opcode, and ignores an unknown field | A new option is a new operation. `--ignore-host-paths` lifts a veto that 0.1.0 does not have. |

The manager compares a command with the field numbers of 0.1.0. A list of the newer fields would be three
entries long, but every future field would have to be added to it. Refusing all changes on an old pair
would stop volume creation for as long as 40 pairs take to upgrade.

## NVMe addresses

`nvme list` read only the caller's cluster file, so it denied a listener whose line had been deleted after
the restart, which is the order that the changelog gave. Controllers now report their addresses, and the edit
comes before the restart. For a controller of an older release, the command says that it cannot tell.
