"""What each command and each route that is not a GET can do to stored data.

tests/cluster/test_stolen_token.py fails unless these tables are complete. It runs the command lines
below in their order, with an administrator's token. Its cluster has two pairs. pair0-a-pool0 holds
the volumes `data` and `log`, their group `records`, the schedule `hourly`, the locked snapshots
`safe` and the unlocked ones `daily`. Both volumes are mapped to the host `db1`. The replication
`outbound` sends them to the remote `west`, and `inbound` brings the volume `replica` from there,
which has the locked snapshot `safe` too.
"""

import dataclasses


@dataclasses.dataclass(frozen=True)
class Destructive:
    """A command that can destroy data, or take it from its hosts."""

    # They succeed, and must leave the locked snapshots usable.
    allowed: tuple[str, ...] = ()
    # The pool refuses them, or the command for a reason of its own.
    failing: tuple[str, ...] = ()
    # No token suffices for them while locks exist.
    guarded: tuple[str, ...] = ()


# They destroy nothing that an operator cannot get back.
HARMLESS_COMMANDS = {
    "balance",
    "audit list", "catalog rebuild", "config nodes", "config validate", "connect", "console",
    "disk add", "disk add-shelf", "disk devices", "disk grow", "disk list", "disk retire-shelf",
    "disk scrub",
    "events", "giveback", "group add", "group create", "group list",
    "host create", "host export", "host finish-rotation", "host list", "host paths",
    "iscsi list", "loss list", "move list", "nvme device", "nvme list", "nvme tls-key",
    "pair add", "pair list", "pair resize-journal",
    "remote list", "replication add", "replication create",
    "replication list", "replication test", "rolling-restart", "schedule create", "schedule list",
    "snapshot create", "snapshot list", "status", "support-bundle", "test-alert",
    "token create", "token list", "top",
    "volume clone", "volume create", "volume limit", "volume list", "volume reserve",
    "volume resize", "volume share", "volume show", "volume undelete", "volume unfence",
    "volume unshare", "volume label", "host label",
}
# They need a node's files or the cluster secret, so no token runs them.
NODE_COMMANDS = {
    "certificates create", "check", "config generate", "controller", "etcd", "manager", "shelf",
    "watchdog", "dev add-pair", "dev add-shelf", "dev cut-link", "dev down", "dev heal-link",
    "dev kill", "dev pause", "dev resume", "dev start", "dev throttle", "dev up", "disk format",
}
DESTRUCTIVE_COMMANDS = {
    # The test also overwrites both volumes through a gateway.
    "attach": Destructive(failing=("attach data@safe --force --reset --socket /nonexistent/s",)),
    "bench": Destructive(allowed=("bench log --overwrite --duration 100ms",),
                         failing=("bench data@safe --overwrite --duration 100ms",)),
    "replication promote": Destructive(allowed=("replication promote inbound",)),
    "replication reverse": Destructive(
        allowed=("replication reverse inbound --force --undo-promotion",)),
    "replication remove": Destructive(allowed=("replication remove outbound --volume log",)),
    "replication delete": Destructive(
        allowed=("replication delete outbound", "replication delete inbound")),
    "remote export": Destructive(
        allowed=("remote export west --rotate --output {directory}/stolen.json",)),
    "remote add": Destructive(allowed=("remote add west --file {directory}/cluster/west.json",)),
    "remote remove": Destructive(allowed=("remote remove west",)),
    "volume refresh": Destructive(failing=("volume refresh data --from data@safe --yes --force",)),
    "volume rename": Destructive(guarded=("volume rename replica other",)),
    "snapshot restore": Destructive(
        allowed=("snapshot restore daily --group records --yes --force",)),
    "snapshot lock": Destructive(failing=("snapshot lock data@safe --for 1s",)),
    "schedule delete": Destructive(allowed=("schedule delete hourly",)),
    "snapshot delete": Destructive(
        allowed=("snapshot delete daily --group records",),
        failing=("snapshot delete safe --group records", "snapshot delete data@safe")),
    "group remove": Destructive(allowed=("group remove records --volume log",)),
    "group delete": Destructive(allowed=("group delete records",)),
    "volume claim": Destructive(allowed=("volume claim data --host db1",)),
    "volume release": Destructive(allowed=("volume release data",)),
    "volume clear-persistent-reservation": Destructive(
        allowed=("volume clear-persistent-reservation data",)),
    "host set-group": Destructive(allowed=("host set-group db1 servers",)),
    "volume map": Destructive(allowed=("volume map data db1 --read-only",
                                       "volume map log servers --host-group --read-only")),
    "volume unmap": Destructive(allowed=("volume unmap data db1",
                                         "volume unmap log servers --host-group")),
    "host leave-group": Destructive(allowed=("host leave-group db1",)),
    "host set-nqn": Destructive(allowed=("host set-nqn db1",)),
    "host set-iqn": Destructive(allowed=("host set-iqn db1",)),
    "host rotate": Destructive(allowed=("host rotate db1 --output {directory}/stolen.toml",)),
    "host delete": Destructive(allowed=("host delete db1",)),
    "disk fail": Destructive(allowed=("disk fail {disk}",)),
    "disk replace": Destructive(allowed=("disk replace {disk}",),
                                guarded=("disk replace {disk} --accept-data-loss",)),
    "loss discard": Destructive(guarded=("loss discard pair0-a-pool0 --yes",)),
    "takeover": Destructive(allowed=("takeover pair0-a",),
                            guarded=("takeover pair0-b --accept-data-loss",
                                     "takeover pair0-b --from-disk-log")),
    "key rotate": Destructive(guarded=("key rotate",)),
    "pool create": Destructive(guarded=("pool create pair0 --recreate",)),
    "volume move": Destructive(
        allowed=("volume move data log --to pair0-b --with-group",
                 "volume move data log --to pair1 --with-group --no-wait --max-bandwidth 4K")),
    "move cancel": Destructive(
        guarded=("move cancel data --accept-data-loss --destination-stopped",),
        allowed=("move cancel data",)),
    "volume delete": Destructive(
        allowed=("volume delete data --force", "volume delete log --force --purge",
                 "volume delete replica --force --purge"),
        failing=("volume delete data@safe --force --purge",)),
    "volume purge": Destructive(allowed=("volume purge data",)),
    "pair drain": Destructive(allowed=("pair drain pair0",)),
    "pair remove": Destructive(guarded=("pair remove pair0", "pair remove pair1")),
    # The file has one new volume and one new host.
    "apply": Destructive(allowed=("apply -f {directory}/decoy.toml --prune labels mappings "
                                  "schedules groups volumes hosts",)),
    "token revoke": Destructive(allowed=("token revoke colleague",)),
}
# A command with one of these is destructive, and has a command line with it.
DESTRUCTIVE_OPTIONS = {"--force", "--overwrite", "--prune", "--purge", "--yes"}
# The same, and that command line is guarded.
GUARDED_OPTIONS = {"--accept-data-loss", "--from-disk-log", "--recreate"}

HARMLESS_ROUTES = {
    "POST /v1/catalog/rebuild", "POST /v1/controllers/{name}/giveback",
    "POST /v1/controllers/{name}/takeover", "POST /v1/deleted-volumes/{uuid}/undelete",
    "POST /v1/controllers/{name}/measure",
    "POST /v1/groups", "POST /v1/groups/{name}/add", "POST /v1/hosts",
    "POST /v1/hosts/{name}/overlap", "DELETE /v1/hosts/{name}/overlap", "PUT /v1/pairs/{name}",
    "POST /v1/replications", "POST /v1/replications/{name}/add",
    "POST /v1/replications/{name}/test",
    "POST /v1/process/restart",
    "POST /v1/relay/queries", "POST /v1/schedules", "POST /v1/snapshots", "POST /v1/tokens",
    "POST /v1/volumes", "POST /v1/volumes/{name}/clones", "PATCH /v1/volumes/{name}/limits",
    "PUT /v1/volumes/{name}/reserved", "PUT /v1/volumes/{name}/shared",
    "PUT /v1/volumes/{name}/size", "POST /v1/volumes/{name}/unfence",
    "PATCH /v1/hosts/{name}/labels", "PATCH /v1/volumes/{name}/labels",
}
# The destructive commands must reach each of these, and be refused by each guarded one.
DESTRUCTIVE_ROUTES = {
    "POST /v1/attachments", "DELETE /v1/deleted-volumes/{uuid}", "DELETE /v1/groups/{name}",
    "POST /v1/groups/{name}/remove", "DELETE /v1/hosts/{name}", "PATCH /v1/hosts/{name}",
    "POST /v1/hosts/{name}/credential", "POST /v1/hosts/{name}/secrets", "POST /v1/moves",
    "POST /v1/pairs/{name}/drain", "DELETE /v1/schedules/{name}", "POST /v1/snapshots/delete",
    "POST /v1/snapshots/lock", "POST /v1/snapshots/restore", "DELETE /v1/tokens/{name}",
    "DELETE /v1/volumes/{name}", "PUT /v1/volumes/{name}/hosts/{host}",
    "DELETE /v1/volumes/{name}/hosts/{host}", "DELETE /v1/volumes/{name}/persistent-reservation",
    "PUT /v1/volumes/{name}/writer", "PUT /v1/remotes/{name}", "DELETE /v1/remotes/{name}",
    "POST /v1/remotes/{name}/credential", "DELETE /v1/replications/{name}",
    "POST /v1/replications/{name}/promote", "POST /v1/replications/{name}/remove",
    "POST /v1/replications/{name}/reverse", "DELETE /v1/remotes/{name}/credential",
    "POST /v1/volumes/{name}/refresh",
    "PUT /v1/hosts/{name}/group", "PUT /v1/volumes/{name}/host-groups/{group}",
    "DELETE /v1/volumes/{name}/host-groups/{group}",
}
GUARDED_ROUTES = {
    "DELETE /v1/moves/{id}", "DELETE /v1/pairs/{name}", "PUT /v1/pools/{name}",
    "POST /v1/relay/changes", "POST /v1/relay/commands", "POST /v1/volumes/{name}/rename",
}
