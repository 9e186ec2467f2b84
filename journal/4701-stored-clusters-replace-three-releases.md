# Stored clusters replace the programs of three releases

## Problem

CI built 0.1.0, f8caeae and b565d36 in each fresh clone, and 6cec25df would have been a fourth. Their programs also kept code alive that only
talks to them. Earlier releases now upgrade through 6cec25df, but what they have stored must still open, and about 90 tests made such data with those programs.

## Options

| Option | Verdict |
|---|---|
| One archive for each format | Exists, but has one volume and one snapshot: no claim, fence, move, damage or full pool |
| Keep the builds in a cache | A new machine builds them, and each must compile forever |
| An archive for each test, with its recipe beside the test | Taken. The same recipe runs live for the previous release. |

A journal without `journal.sync` is trusted only in the boot that wrote it, so a recording and its test share a boot ID through a bind mount.
Ports are shifted when an archive is unpacked. The archives include etcd.

Encrypted or random data does not compress, so recordings are unencrypted and patterned. The first set still had 35 MB, of which 22 were six aged
stores and 6 a pool with 8,192 snapshots. zstd at level 12 was 12 to 28% larger than xz for the large ones. With aged pools of 32 MiB instead of 128, one seed for each
release, and 3,072 snapshots, the set has 13 MB. Most archives have 40 to 170 KB. The previous release keeps the full sizes and encryption.

## Code that only talks to programs before 6cec25df

None of it has been deleted yet, and no test covers it any more. Check each against 6cec25df first. Code that reads their stored data stays.

| Directory of `src` | Files and cases |
|---|---|
| `cli/commands` | `host_commands.cc` and `mapping_commands.cc` omit members for old managers and gateways. `snapshot_commands.cc`, `status_command.cc` and `volume_commands.cc` accept replies without members. `target_addresses.cc` has a message for old controllers. |
| `config` | `config_writer.cc` hides `"auto"`, `iscsi_address` and five keys of `kNewKeys` that 6cec25df knows |
| `controller`, `frontend` | Reported timeouts in `admin_service.cc`, the library without a session in `path_table.cc`, the omitted `peer_address` in `iscsi/session.cc` |
| `ha`, `shelf` | `kMinMirrorFeatureLevel`, fixed timeouts of a partner in `partner_monitor.cc`, shelves without a search in `journal_copy.h`, the reservation in `shelf_reservation.cc` |
| `host` | Pools without an identity in `reconnect_guard.cc`, `worker_group.cc` and `device_attachment.cc`, untyped writers in `volume_claims.cc`, the refusal in `pool_connector.cc` |
| `manager` | `legacy_id` in `change_executor.h` and `request_executor.cc`, `change_witness.cc`, unversioned keys in `record_replicator.cc`, clocks in `host_registry.cc`, pools without space in `placer.cc`, the refusal in `rolling_restart.cc`, defaults in `running_configuration.cc` |
| `pool` | Unpaged replies in `query_page.h`, standbys without an address in `persistent_reservation_handler.cc`, gateways without an origin in `writer_claims.cc`, fields withheld from an f8caeae partner in `journal_writer.cc`, `pool_state.cc`, `session_table.cc` and `writer_sessions.cc` |
