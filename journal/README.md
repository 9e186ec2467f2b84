# Design journal

Each entry records one decision: the problem, the options with their measurements, and what failed. Entries are not updated, so a later one can replace an earlier one.
[The manual](../docs/README.md) describes the current product, and [bugs/](bugs) has the entries about single bugs.
The commits that entries 4000 to 5999 name were squashed into b4a77ab1 to 2973aad4, so those hashes do not resolve, and the rejected designs that only they held are gone.

## Where the time goes

- [0003](0003-baseline.md) The baseline
- [0004](0004-first-profile-of-the-pair.md) The first profile of a whole pair
- [0005](0005-scale-out-on-vms.md) Forty pairs on 121 VMs
- [0160](0160-tuning-without-gain.md) Tuning that gained nothing
- [0211](0211-open-loop-shortfall.md) The open loop's shortfall on VMs
- [0570](0570-measuring-aged-pools.md) Measuring full pools with the settings of a deployment
- [0650](0650-deployed-figures.md) The deployed figures
- [0790](0790-deployed-figures-on-five-hosts.md) Deployed figures on five hosts
- [1033](1033-figures-of-earlier-versions.md) Figures of earlier versions
- [1034](1034-the-deployed-table.md) The deployed table
- [1070](1070-where-the-shelves-bytes-come-from.md) Where the shelves' bytes come from
- [1727](1727-what-the-fixes-cost-on-the-write-path.md) What the fixes cost on the write path
- [4200](4200-the-target-load-beside-the-roofline.md) The target load beside the roofline
- [4203](4203-what-limits-one-pools-writes.md) What limits one pool's writes
- [4204](4204-where-the-time-goes-at-35029422.md) Where the time goes at 35029422
- [4800](4800-where-the-time-goes-at-6cec25df.md) Where the time goes at 6cec25df
- [5200](5200-what-the-slowest-requests-wait-for.md) What the slowest requests wait for
- [5203](5203-what-remains-of-the-tail-and-the-disk-rows.md) What remains of the tail and the disk rows
- [5204](5204-where-the-time-goes-at-9fa95ba1.md) Where the time goes at 9fa95ba1
- [6204](6204-where-the-time-goes-at-74e3d3b5.md) Where the time goes at 74e3d3b5
- [7202](7202-where-the-time-goes-at-dfb81060.md) Where the time goes at dfb81060
- [7290](7290-figures-of-earlier-builds.md) Figures of earlier builds of 0.2.0
- [8500](8500-what-the-fixes-of-0.3.0-cost.md) What the first fixes of 0.3.0 cost
- [5300](5300-two-pairs-on-separate-machines.md) Two pairs on separate machines
- [5305](5305-what-remains-at-full-size.md) What remains at full size
- [6300](6300-forty-pairs.md) Forty pairs with local logs: where the time goes
- [6301](6301-verdicts-among-eighty-controllers.md) Verdicts among eighty controllers
- [6302](6302-the-control-plane-at-full-size.md) The control plane at full size
- [6303](6303-survivors-and-power-losses-on-eight-pairs.md) Survivors and power losses on eight pairs
- [6304](6304-what-remains-after-forty-pairs.md) What remains after forty pairs
- [7300](7300-forty-pairs-again.md) Forty pairs again
- [7301](7301-the-tail-of-forty-pairs.md) The tail of forty pairs
- [7302](7302-what-a-local-sync-costs.md) What a local sync costs

## Journal and logs

- [0001](0001-one-ring-image-everywhere.md) One ring image in both journals and on the log disks
- [0300](0300-the-disk-log-always-on.md) The disk log, always on
- [0310](0310-journal-checksums-and-repair.md) Verifying and repairing the journal
- [0312](0312-faults-in-the-mapped-journal.md) SIGBUS in the mapped journal
- [0410](0410-a-copy-of-the-region-header.md) A checksummed copy of the region header
- [0411](0411-giving-up-an-unreachable-copy.md) Giving up an unreachable copy of a damaged sector
- [0500](0500-damage-or-the-end-of-the-log.md) Damage, or the end of the log
- [0600](0600-a-log-that-is-never-copied.md) A disk log that is never copied
- [0601](0601-the-backlog-limit.md) The backlog limit
- [0662](0662-timestamps-in-record-headers.md) Timestamps in record headers
- [0670](0670-what-a-torn-tail-can-hide.md) What a torn tail can hide
- [0672](0672-the-search-distance-stays-fixed.md) The search distance stays fixed
- [0711](0711-journal-file-checks.md) The journal file is checked by opening it
- [0750](0750-a-replaced-log-disk-proves-nothing.md) A replaced log disk does not rule out a revert
- [0751](0751-the-pause-at-a-shelf-loss.md) The pause at a shelf loss
- [0780](0780-a-running-partner-is-a-copy.md) A running partner's journal is a copy
- [0880](0880-a-rollback-stays-on-the-adopted-chain.md) A rollback stays on the adopted chain
- [4302](4302-two-journals-restored-from-a-copy.md) Two journals restored from a copy
- [4303](4303-local-logs.md) Local logs
- [4304](4304-forwarding-the-log.md) Forwarding the log
- [4306](4306-the-log-path-and-what-is-left.md) The log path, and what is left
- [5000](5000-pipelined-groups.md) Pipelined groups
- [5001](5001-log-threads.md) Log threads
- [5002](5002-when-to-use-the-log-threads.md) When to use the log threads, and when to forward
- [5301](5301-local-logs-become-the-default.md) Local logs become the default
- [5303](5303-a-survivor-with-one-shelf.md) A survivor with one shelf
- [5003](5003-an-empty-partner-rules-out-nothing.md) An empty partner rules out nothing
- [5004](5004-the-write-path-and-what-is-left.md) The write path, and what is left
- [6000](6000-a-survivors-pauses-and-latency.md) A survivor's pauses and latency
- [6001](6001-accepted-losses-and-overtaken-groups.md) Accepted losses without a gap, and overtaken groups
- [6002](6002-forwarding-on-a-full-link.md) Forwarding on a full link
- [6003](6003-the-partners-receiving-thread.md) The partner's receiving thread
- [7000](7000-a-second-mirror-connection.md) A second mirror connection, and stores by the receiving threads
- [7003](7003-small-generations-on-slow-disks.md) Small generations on slow disks

## Ownership, detection and takeover

- [0002](0002-store-root-and-shelf-versions-in-the-mailbox.md) The store's root and the shelves' versions live in the mailbox record
- [0010](0010-fencing-at-the-shelf.md) Fencing at the shelf
- [0020](0020-crash-detection.md) Crash and hang detection
- [0210](0210-timeouts-on-a-congested-network.md) Timeouts on a congested network
- [0302](0302-takeovers-that-do-not-help.md) Takeovers that do not help
- [0405](0405-review-of-power-loss-and-recovery.md) Review of power loss and the recovery commands
- [0510](0510-reverted-controllers.md) A controller that is reverted with its memory
- [0511](0511-explicit-pool-creation.md) Explicit pool creation
- [0591](0591-pacing-after-a-takeover.md) Pacing after a takeover
- [0710](0710-impaired-controllers.md) A controller with a bad network loses its pools
- [0870](0870-adaptive-timeouts.md) Adaptive timeouts
- [0910](0910-takeovers-that-preempt-each-other.md) A running takeover is not preempted
- [0911](0911-packet-loss-under-load.md) Packet loss under load
- [0912](0912-a-slow-shelf-is-not-down.md) A slow shelf is not down
- [0930](0930-safety-with-adaptive-timeouts.md) Safety with adaptive timeouts
- [1010](1010-takeover-on-a-congested-network.md) A takeover on a congested network
- [1011](1011-detection-on-an-idle-pool.md) Detection on an idle pool
- [1021](1021-shelf-versions-in-link-heartbeats.md) Shelf versions in link heartbeats
- [4305](4305-slow-controllers.md) Slow controllers
- [5302](5302-slow-controllers-by-default.md) Slow controllers, by default
- [7001](7001-comparisons-on-a-saturated-loop.md) Comparisons of speed on a saturated loop
- [7002](7002-the-pause-at-a-kill.md) The pause at a kill

## Threads and the request path

- [0011](0011-event-loop.md) The event loop: epoll, and polling that yields
- [0180](0180-store-thread.md) A second thread for the store
- [0340](0340-front-end-layer.md) One front-end layer
- [0590](0590-io-threads.md) I/O threads
- [0595](0595-wake-ups-and-stalls-with-io-threads.md) Wake-ups and stalls with I/O threads
- [0610](0610-reader-threads.md) Reader threads
- [0630](0630-tls-cipher.md) The TLS cipher
- [0631](0631-tls-copies-and-batches.md) TLS copies, batches and system calls
- [0920](0920-tls-record-layer.md) A TLS record layer without copies
- [0921](0921-threads-and-polling.md) Fewer hand-offs between threads
- [0922](0922-idle-wake-ups.md) Shared wake-ups of periodic timers
- [1030](1030-the-stall-in-a-first-burst.md) The stall in a first burst and after a takeover
- [1031](1031-busy-loops-poll.md) Busy loops poll
- [1062](1062-the-pool-loop.md) The pool's loop: cipher, sequencer or partitions
- [4000](4000-front-end-threads.md) Front-end threads
- [4001](4001-reconnect-storm.md) The reconnect storm
- [4100](4100-prepared-writes-and-whole-reads.md) Prepared writes and whole reads
- [4101](4101-read-cache-admission-and-read-ahead.md) Admission to the read cache, and read-ahead
- [5100](5100-fewer-front-end-threads.md) Fewer front-end threads
- [5101](5101-iscsi-on-the-front-end-threads.md) iSCSI on the front-end threads
- [5102](5102-read-connections-and-login-storms.md) Read connections, and storms of logins
- [5103](5103-front-ends-what-remains.md) What remains of the front ends
- [6101](6101-the-healthy-pairs-tail-was-the-speed-probe.md) The healthy pair's tail was the speed probe
- [6102](6102-thread-counts-polling-and-the-first-burst.md) Thread counts, polling and the first burst
- [6103](6103-many-hosts-and-what-remains.md) Many hosts, the gateway and NVMe, and what remains
- [7100](7100-the-bypass-of-the-fair-queue.md) The bypass of the fair queue
- [7101](7101-gcm-with-256-bit-vectors.md) GCM with 256-bit vectors
- [7102](7102-what-limits-a-survivor.md) What limits a survivor, and its tail

## Scheduling and memory

- [0350](0350-one-admission-queue.md) One admission queue, and limits that delay one volume
- [0445](0445-limits-at-their-values.md) The documented limits, at their values and past them
- [0680](0680-one-scheduler.md) One scheduler
- [0681](0681-a-database-beside-its-neighbours.md) A database beside its neighbours
- [7200](7200-threads-for-bulk-connections.md) Threads for bulk connections
- [0690](0690-one-memory-budget.md) One memory budget
- [0691](0691-neighbours-in-the-simulator.md) Neighbours, stalls and memory in the random simulator
- [0760](0760-the-lowest-rate-of-bulk-writes.md) The lowest rate of bulk writes
- [0770](0770-long-iterations-with-a-full-catalog.md) Long iterations with a full catalog
- [0771](0771-tests-of-the-documented-limits.md) Tests of the documented limits
- [0900](0900-fair-shares-behind-the-latency-window.md) Fair shares behind the latency window
- [0901](0901-idle-disks-are-not-fast-disks.md) An idle disk with a rate limit is not a fast disk
- [1000](1000-suspended-writes-keep-their-turn.md) Suspended writes keep their turn
- [1001](1001-neighbours-on-quiet-machines.md) Neighbours on quiet machines
- [6100](6100-promoting-large-requests.md) Large requests beside thousands of small connections

## Store, checkpoints and space

- [0080](0080-block-map.md) Block map
- [0081](0081-log-structured-or-in-place.md) Log-structured or in-place
- [0181](0181-pacing-checkpoints.md) Pacing checkpoints, admission and polling
- [0320](0320-failed-reads-discard-nothing.md) A failed read discards nothing
- [0321](0321-detached-map-pages.md) Unreadable map pages are detached
- [0322](0322-many-versions-of-a-chunk.md) Many versions of a chunk
- [0351](0351-space-accounting.md) Overwrites in a full pool, and reserved space
- [0425](0425-giving-up-lost-blocks.md) Giving up lost blocks
- [0430](0430-full-shelf-file-systems.md) Sparse disks that fill their file system
- [0521](0521-space-that-a-file-system-really-reserves.md) Space that a file system really reserves
- [0621](0621-waiting-for-space.md) A request that waits for space delays only its own flow
- [0671](0671-a-reserve-for-repeated-checkpoints.md) A reserve for repeated checkpoints
- [0720](0720-metadata-in-pages.md) Metadata in pages
- [0721](0721-189000-snapshots.md) 189,000 snapshots in one pool
- [0722](0722-runs-after-a-fault.md) Which faults rewrite the runs
- [1060](1060-checkpoint-pipeline.md) Stripes are encoded beside the map update
- [1061](1061-cheaper-overwrites.md) Cheaper overwrites in the block map
- [4201](4201-lost-sector-masks.md) Lost sectors in location entries
- [4202](4202-parallel-checkpoints.md) Parallel checkpoints
- [5201](5201-checkpoints-beside-bursts.md) Checkpoints beside bursts

## Stripes, disks and shelves

- [0070](0070-frozen-and-failing-disks.md) Checkpoints with a frozen or failing disk
- [0071](0071-stripe-write-path.md) The cost of writing stripes
- [0200](0200-parity-with-a-shelf-down.md) Parity with a shelf down
- [0330](0330-disk-identities.md) Disk identities
- [0331](0331-rolled-back-disks.md) Disks that are rolled back alone
- [0332](0332-parity-reserve.md) A reserve for parity with a shelf down
- [0431](0431-review-of-disk-identities.md) Review of disk identities, rollback detection and the parity reserve
- [0440](0440-slow-disks.md) Slow disks
- [0520](0520-waiting-for-original-disks.md) Waiting for original disks
- [0700](0700-bypassing-a-slow-disk.md) Bypassing a slow disk
- [0701](0701-progress-of-a-shelf.md) The progress of a shelf
- [0755](0755-slow-disks-without-checkpoints.md) Slow disks without checkpoints
- [0756](0756-abrupt-caps-on-real-processes.md) Abrupt caps on real processes
- [0765](0765-a-bypass-must-finish.md) The bypass of an impaired owner must finish, and needs a running owner
- [0862](0862-resubmitting-disk-transfers.md) Resubmitting disk transfers
- [4500](4500-wide-stripes.md) Wide stripes on 3 to 12 shelves
- [4510](4510-shelf-data-threads.md) Data threads in a shelf
- [4520](4520-rebuild-of-live-data.md) Rebuild of live data
- [5202](5202-excluding-a-very-slow-shelf.md) Excluding a very slow shelf
- [5400](5400-block-devices.md) Block devices, spares and unequal disks
- [5410](5410-moving-a-vote.md) Retiring one of the first three shelves
- [5420](5420-idle-capacity.md) Rebuild and scrub at the idle capacity
- [7201](7201-a-rebuilds-baseline.md) A rebuild's baseline
- [6200](6200-what-does-not-raise-the-capacity.md) What does not raise a survivor's capacity
- [6201](6201-hedging-on-saturated-disks.md) Hedging on saturated disks
- [6202](6202-a-minimum-rate-for-paced-writes.md) A minimum rate for paced writes
- [6203](6203-quiet-figures-of-full-pools-and-disks.md) Quiet figures of full pools and of the disk
- [5430](5430-a-full-pool-without-a-shelf.md) A full pool without a shelf
- [6400](6400-compression.md) Compression
- [7400](7400-compressing-ahead.md) Compressing ahead
- [7401](7401-memory-of-the-map-cache.md) The memory of the map cache
- [7402](7402-two-windows-without-redundancy.md) Two windows without redundancy
- [7403](7403-one-tebibyte.md) One tebibyte on real processes

## Writers and fences

- [0360](0360-volume-identity.md) Volume identity
- [0361](0361-writers-and-fences.md) Writers and fences
- [0420](0420-review-of-writers.md) Review of writers and fences
- [0530](0530-one-writer-by-one-rule.md) One writer, by one rule
- [0540](0540-late-writes-of-a-gateway.md) Late writes of a gateway
- [0541](0541-the-default-export.md) The default export
- [0585](0585-telling-nvme-initiators-apart.md) Telling NVMe initiators apart
- [0586](0586-expired-clients-and-late-forced-attaches.md) Expired clients and late forced attaches
- [0660](0660-clones-with-memory.md) Clones with memory
- [0661](0661-exact-fences.md) Exact fences
- [0881](0881-a-merge-spares-the-newest-fences.md) A merge spares the newest fences
- [4400](4400-one-writer-by-construction.md) One writer by construction
- [4401](4401-one-fence-for-all-paths.md) One fence for all paths of a replaced initiator

## The library and the NBD gateway

- [0030](0030-failover-client.md) The failover client
- [0031](0031-nbd-gateway.md) The NBD gateway
- [0130](0130-kernel-nbd-device.md) A block device whose I/O only ever waits
- [0131](0131-gateway-threads.md) A gateway thread for each volume
- [0860](0860-gateway-on-older-hosts.md) The gateway and the library on older hosts
- [0861](0861-device-resize-and-unit.md) Resizing a device, and stopping it after the unmount
- [1051](1051-gateway-io-threads.md) I/O threads in the gateway
- [4402](4402-gateway-sessions-and-threads.md) The gateway's sessions and threads
- [8100](8100-one-order-for-nbd-connections.md) One order for the connections of an export

## NVMe/TCP and iSCSI

- [0100](0100-nvme-late-writes.md) Late writes over NVMe
- [0341](0341-host-paths.md) Never take a host's last path
- [0342](0342-nvme-errors-instead-of-wrong-writes.md) NVMe: errors instead of wrong writes
- [0400](0400-review-of-host-paths.md) Review of host paths
- [0800](0800-iscsi-sessions-and-late-writes.md) iSCSI sessions and late writes
- [0801](0801-iscsi-luns-and-compare-and-write.md) LUNs, COMPARE AND WRITE and the cluster file
- [0802](0802-iscsi-speed.md) The speed of one iSCSI session
- [0820](0820-nvme-queues-and-standbys.md) NVMe queues, resets and standbys
- [0821](0821-nvme-tls.md) TLS for NVMe/TCP
- [0840](0840-persistent-reservations.md) Persistent reservations
- [0850](0850-a-host-service-that-aborts-dead-paths.md) A host service that aborts dead paths
- [0851](0851-portal-takeover.md) Resetting a failed controller's connections from its partner
- [0940](0940-small-namespace-ids.md) Small namespace IDs
- [0941](0941-a-smaller-ana-log.md) A smaller ANA log
- [0950](0950-probing-iscsi-paths.md) When an iSCSI path can be used
- [0951](0951-resets-and-reservations.md) Resets on the standby port, and reservations in the simulator
- [1020](1020-retired-luns.md) Retired LUNs
- [1040](1040-pauses-of-stock-hosts.md) Pauses of stock hosts
- [1041](1041-nvme-cli-pages.md) What nvme-cli 2.3 needs from a target
- [1050](1050-releasing-through-another-path.md) Releasing a reservation through another path
- [1052](1052-iscsi-speed-on-idle-machines.md) iSCSI's speed on idle machines
- [1053](1053-probes-of-slow-hosts.md) Probes of slow hosts

## Managers, hosts and credentials

- [0090](0090-catalog-fencing.md) Fencing a frozen manager
- [0110](0110-host-access.md) Host access
- [0111](0111-tls.md) TLS
- [0362](0362-names-without-managers.md) Unique names without managers
- [0550](0550-catching-up-after-an-etcd-restore.md) Catching up after a restore of etcd
- [0580](0580-volume-changes-without-an-offline-pair.md) Volume changes without an offline pair
- [0663](0663-sampled-token-checks.md) Sampled token checks
- [0712](0712-credential-overlap.md) Overlapping credentials are aliases of one identity
- [1022](1022-the-access-view-follows-changes.md) The access view follows changes
- [4603](4603-refusals-that-outlive-etcd.md) Refusals that outlive etcd and frozen managers
- [4802](4802-host-records-by-digest.md) Host records by digest
- [5304](5304-the-control-plane-follows-changes.md) The control plane follows changes
- [5600](5600-managers-relay-for-tokens.md) Managers relay the commands of tokens
- [5601](5601-key-rotation.md) Rotating the key file
- [5602](5602-three-facts-that-an-absent-node-held.md) Three facts that an absent node held
- [5603](5603-labels-host-groups-and-apply.md) Labels, host groups, renames and `apply`
- [6602](6602-restarting-every-node.md) Restarting every node
- [6603](6603-balancing.md) Balancing
- [6605](6605-what-a-journal-resize-needs.md) What a resize of the journal needs
- [7500](7500-resizing-the-journal.md) Resizing the journal
- [6801](6801-measuring-a-controllers-capacity.md) Measuring a controller's capacity
- [8450](8450-group-mappings-derive-from-current-groups.md) Group mappings derive from the current groups

## Snapshots, protection and moves

- [0120](0120-volume-move.md) Volume move
- [0370](0370-moves-that-survive-a-rollback.md) Moves that survive a rollback
- [0415](0415-moves-and-lost-pools.md) Moves and lost pools
- [0620](0620-moves-without-source-space.md) Moves without space in the source
- [0730](0730-snapshot-groups.md) Snapshot groups
- [0731](0731-moving-many-snapshots.md) Moving many snapshots
- [0775](0775-the-cost-of-a-moved-snapshot.md) The cost of a moved snapshot
- [1023](1023-moving-a-group-of-189000-snapshots.md) Moving a group of 189,000 snapshots
- [4600](4600-a-deleted-volume-is-a-hidden-clone.md) A deleted volume is a hidden clone
- [4601](4601-locks-end-by-two-clocks.md) Locks end by two clocks
- [4602](4602-pools-run-the-schedules.md) Pools run the schedules
- [4604](4604-changed-blocks-and-what-remains.md) Changed blocks for backups, and what protection still lacks
- [5500](5500-replicas-are-published-staging-volumes.md) A replica is updated by publishing staging volumes
- [5501](5501-moves-are-copied-by-the-controller.md) The source's controller copies a move's data
- [5502](5502-change-log-for-replication.md) A change log in memory replaces the comparison of recovery points
- [5503](5503-replication-state-and-next-steps.md) State of replication, and next steps
- [6500](6500-moves-under-nvme-and-iscsi-hosts.md) Moves under NVMe and iSCSI hosts
- [7501](7501-replacing-a-pair-on-a-quiet-machine.md) Replacing a pair on a quiet machine, controller IDs and replicas' names
- [6600](6600-page-stamps-bound-a-comparison.md) Stamps on the map's pages bound a comparison of snapshots
- [6601](6601-deleted-volumes-clones-and-quotas.md) Moving deleted volumes, refreshing clones, and a remote's quota
- [6604](6604-copier-threads-and-paced-updates.md) Paced updates, and copier threads that gained nothing
- [7004](7004-what-limited-a-first-copy.md) What limited a first copy

## Monitoring and operation

- [0040](0040-local-process-control.md) Controlling the processes of a local cluster
- [0140](0140-monitoring.md) Metrics, events and the console
- [0220](0220-http-server.md) An HTTP server that slow clients cannot block
- [0713](0713-load-is-measured-per-controller.md) Load is measured per controller
- [1080](1080-load-by-volume-and-host.md) Load by volume and host
- [1081](1081-certificates-and-saved-events.md) Renewed certificates and saved events

## Source layout and compatibility

- [0311](0311-feature-levels.md) Records that cannot be applied, and feature levels
- [0390](0390-layout-and-shared-primitives.md) A layout by subsystem
- [0391](0391-compatibility-with-0.1.0.md) Testing against release 0.1.0
- [0560](0560-upgrade-decisions.md) What an upgrade may decide, and options that an older peer lacks
- [4701](4701-stored-clusters-replace-three-releases.md) Stored clusters replace the programs of three releases
- [6800](6800-code-for-earlier-programs.md) Which code for earlier programs was deleted

## Tests and independent checks

- [0021](0021-spin-model.md) The SPIN model
- [0050](0050-deterministic-simulator.md) The deterministic simulator and what it found
- [0060](0060-verified-load-and-history-checking.md) Verified load and history checking
- [0061](0061-fault-suite.md) The fault suite on real processes
- [0170](0170-independent-promise-check.md) Independent check of the promises
- [0221](0221-ci-cost.md) The CPU cost of CI
- [0230](0230-second-promise-check.md) Second independent check of the promises
- [0380](0380-power-loss-promise-check.md) Third independent check of the promises: power loss
- [0640](0640-promise-check-with-full-journals.md) Independent check of the promises: full journals
- [0740](0740-promise-check-with-gray-failures.md) Independent check of the promises: gray failures
- [1090](1090-promise-check-with-every-protocol.md) Independent check of the promises: every protocol, and repeated power cuts
- [2520](2520-three-fixes-that-were-undone.md) Three fixes that were undone
- [2888](2888-suspected-limits-that-did-not-show.md) Suspected limits that did not show
- [4700](4700-one-queue-beside-the-other-stages.md) One queue of real-time tests, beside the other stages
- [4900](4900-promise-check-of-0.2.0.md) The promise check of 0.2.0
- [4950](4950-review-of-replaced-tests.md) Review of replaced tests
- [5700](5700-promise-check-of-replication-devices-and-local-logs.md) The promise check of replication, devices, tokens and local logs
- [6700](6700-promise-check-of-compression-and-live-moves.md) The promise check of compression and live moves
- [7600](7600-promise-check-of-the-release.md) The promise check of release 0.2.0
- [5750](5750-second-review-of-replaced-tests.md) Second review of replaced tests
- [6900](6900-third-review-of-replaced-tests.md) Third review of replaced tests
- [7700](7700-fourth-review-of-replaced-tests.md) Fourth review of replaced tests
- [7800](7800-last-measurements-and-seeds.md) The last measurements and seeds of 0.2.0
- [9000](9000-fifth-review-of-replaced-tests.md) Fifth review of replaced tests
- [9001](9001-random-commands-for-two-sites.md) Random commands for two sites
