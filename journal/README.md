# Journal

Each entry records one design decision: the problem, the options, their numbers and what failed. An entry describes the code of its time, and the [manual](../README.md#manual) describes the present.
Start with [hard-disk-workload](hard-disk-workload.md), [windows](windows.md), [mechanism-gains](mechanism-gains.md) and [fault-checking](fault-checking.md).
[bugs](bugs) has one entry for each bug, and [final-rebuilds](final-rebuilds.md) the rule that ended those of repeated rebuilds. [correctness-costs](correctness-costs.md) has what the fixes cost.

## Disks and caches

- [windows](windows.md): Reading several segments in one disk operation.
- [physical-disks](physical-disks.md): Emulating disks, and counting disk time instead of reads.
- [real-disks](real-disks.md): Real sizes on a block device: recognizing a serial disk, and replicas in one piece.
- [library-benchmark](library-benchmark.md): Standing in for 40 million ladders with 3,600.
- [cold-opens](cold-opens.md): Preloading inodes, listing through the disk queue, and the scrub's cursor.
- [seek-order](seek-order.md): Ordering reads by position within their deadlines.
- [zoned-disks](zoned-disks.md): Zones on the emulated disk, and placing files on ext4 and XFS.
- [disk-queue](disk-queue.md): Exact injected rates, class shares and the page cache.
- [flash-placement](flash-placement.md): What a storage node keeps on flash and in memory.
- [replica-reads](replica-reads.md): The replica file, and the choice between a replica and 8 fragments.
- [replica-ranking](replica-ranking.md): Which ranges get a read replica.
- [replica-moves](replica-moves.md): Moving read replicas, and the limit on replacing them.
- [free-space](free-space.md): Replicas in the free space, and their eviction for other copies.
- [replica-scale](replica-scale.md): A pass and the view counts at 40 million videos.
- [replica-metadata](replica-metadata.md): Read replicas and view counts in the catalog.
- [cooperative-cache](cooperative-cache.md): One cache out of all gateways, and its removal.
- [audio-retention](audio-retention.md): Reading a segment once for its video and audio.
- [assigned-memory](assigned-memory.md): Memory and flash assigned by view counts.
- [alternate-replicas](alternate-replicas.md): A second replica of the most read ranges.
- [replica-build-order](replica-build-order.md): Getting the most valuable replicas first.
- [replica-build-rate](replica-build-rate.md): Building replicas while the cluster is in use.
- [copy-cost](copy-cost.md): The disk time of a copy, and reusing the bytes that viewers have read.
- [doubled-fleet](doubled-fleet.md): Giving new servers their load.
- [switch-forecast](switch-forecast.md): Windows that end where players switch.
- [unequal-disks](unequal-disks.md): Levelling disks whose speed and space differ, and other window lengths.

## Scheduling and admission

- [estimator](estimator.md): Fitting service times, and noticing changes of speed.
- [optimizer](optimizer.md): Prices, load balance and placement.
- [read-scheduling](read-scheduling.md): Queue feedback, hedging and pause detection.
- [deadline-inference](deadline-inference.md): Deadlines for players that report no buffer.
- [admission](admission.md): Admitting by a forecast of disk time, and pacing. *Partly superseded by overload.*
- [overload](overload.md): Shrinking windows, crowds, flash, rate limits and saturated gateways in that forecast.
- [controller-failover](controller-failover.md): Admitting a steady audience without a plan.
- [rolling-restart](rolling-restart.md): What restarts of storage nodes and gateways cost on hard disks.
- [simulator](simulator.md): Checking P4 on random overloads in virtual time.
- [extra-copies](extra-copies.md): Striped copies for a crowd.
- [outage-relief](outage-relief.md): Four dead servers on a small fleet.
- [capacity-prediction](capacity-prediction.md): `vodstore plan`.
- [mechanism-gains](mechanism-gains.md): What each mechanism gains by itself.
- [shedding](shedding.md): Holding the reserve in bitrate.
- [warm-standby](warm-standby.md): A standby that repeats the leader's planning.
- [outage-admission](outage-admission.md): The admission limit, a restart of everything, and an audience that leaves.
- [gradual-pauses](gradual-pauses.md): Keeping the capacity of viewers who pause gradually.
- [slow-recovery](slow-recovery.md): Recovery after a power loss, a lost CDN cache and a doubled fleet.
- [control-plane](control-plane.md): Planning from a sample of the unpopular videos.

## Durability and repair

- [fragment-store](fragment-store.md): File layout, index and crash safety.
- [maintenance-design](maintenance-design.md): Repair, drain and garbage collection that survive a failover.
- [disk-refill](disk-refill.md): Refilling a replaced disk.
- [operator-view](operator-view.md): Videos at risk, unknown figures and checked drains.
- [staged-repair](staged-repair.md): Decoding a version's lost fragments once, and why it was removed.
- [repair-rate](repair-rate.md): Using the spare disk time.
- [disk-health](disk-health.md): Hung and failed disks.
- [zone-tolerance](zone-tolerance.md): Repairing during a zone outage without losing zone tolerance.
- [cluster-time](cluster-time.md): Deadlines that survive a wrong clock.
- [verified-deletion](verified-deletion.md): Deleting a copy only in favour of a verified one.
- [node-state](node-state.md): What `up` means.
- [disk-drain](disk-drain.md): Emptying one disk.
- [second-site](second-site.md): A standby cluster, promotion and failback.

## Catalog

- [metadata-startup](metadata-startup.md): Rejoining with an old or empty disk.
- [old-catalog-disks](old-catalog-disks.md): A restarted catalog asks the storage nodes whether its disks are old.
- [catalog-client](catalog-client.md): Hedged reads, and retries by identity.
- [catalog-rebuild](catalog-rebuild.md): Rebuilding records from the storage nodes.
- [pending-writes](pending-writes.md): Showing a write only after its markers.
- [missing-copies](missing-copies.md): One record of the missing and corrupt copies, for repair and health.
- [explicit-identity](explicit-identity.md): Formatting disks, a closed empty catalog, and the removal of external etcd.
- [retired-nodes](retired-nodes.md): Retiring removed and lost nodes, and salvaging their writes.
- [complete-knowledge](complete-knowledge.md): Repaired markers instead of a point-in-time log, and why a rebuild acts only once.
- [late-markers](late-markers.md): Writes that a rebuild has missed, and hiding files while it runs.
- [rebuild-speed](rebuild-speed.md): Packed markers and parallel merging for a faster rebuild.
- [node-index](node-index.md): Finding a lost node's videos without a scan.
- [catalog-without-tricks](catalog-without-tricks.md): Removing two latency optimizations, and their cost.
- [search](search.md): Searching 40 million IDs without an index.
- [catalog-scans](catalog-scans.md): Scanning 40 million records. *Superseded for repairs by node-index.*
- [catalog-tail-latency](catalog-tail-latency.md): Lookups at 40 million records. *Partly superseded by catalog-without-tricks.*
- [catalog-read-stalls](catalog-read-stalls.md): Traces of slow lookups. *Superseded by catalog-without-tricks.*
- [starts-without-majority](starts-without-majority.md): Proving a minority's record current.
- [change-log](change-log.md): The log of all writes.
- [catalog-growth](catalog-growth.md): Adding and removing members while the cluster serves.

## Uploads and versions

- [upload-spool](upload-spool.md): Spooling every upload.
- [write-protocol](write-protocol.md): Telling a busy node from a paused one.
- [upload-overload](upload-overload.md): Uploads on saturated disks.
- [upload-speed](upload-speed.md): Storing a file while it arrives.
- [resumable-uploads](resumable-uploads.md): tus with a durable last byte.
- [s3-import](s3-import.md): Importing a bucket.
- [import-plan](import-plan.md): Plans, origins, and refusing ambiguous titles.
- [migration-speed](migration-speed.md): What an import costs, and dividing it among workers.
- [replaced-versions](replaced-versions.md): How long a replaced version is kept.
- [accidental-replacement](accidental-replacement.md): Conditional writes and rollback.
- [trash](trash.md): The trash, and the state machine of a video.
- [export](export.md): Plain files in S3.
- [s3-endpoint](s3-endpoint.md): Staged objects, commits and the protocol library.
- [s3-encoder-writes](s3-encoder-writes.md): How a commit learns of writes whose client reads no response.
- [s3-write-speed](s3-write-speed.md): What each change gains for S3 writes.

## Media

- [reversible-remux](reversible-remux.md): One stored copy for playback and download.
- [manifest-format](manifest-format.md): A manifest that is small enough to store 12 times.
- [track-padding](track-padding.md): Tracks that do not cover the timeline.
- [whole-track-inspection](whole-track-inspection.md): Inferring no property from a track's beginning.
- [package-layout](package-layout.md): Storing packages by rendition, and converting them.
- [titles](titles.md): Titles from parts, and track edits.
- [dash](dash.md): DASH and DRM.
- [track-roles](track-roles.md): The same tracks, roles and times in HLS and DASH.
- [console-player](console-player.md): A player without a build step.
- [trick-play](trick-play.md): I-frame playlists for scrubbing.
- [player-compatibility](player-compatibility.md): What hls.js and Chromium need. *Partly superseded by track-padding.*
- [transport-streams](transport-streams.md): Cut and concatenated recordings. *Partly superseded by track-padding.*

## Access

- [edge-access](edge-access.md): Scoped tokens, links, edge checks and the purge hook.
- [takedowns](takedowns.md): Ending a deleted video's playback everywhere.
- [deny-list](deny-list.md): Hides that belong to the video.
- [purge-timers](purge-timers.md): Starting purge timers at an observation.
- [registry-lease](registry-lease.md): How long a gateway trusts its list of nodes.
- [marker-polls](marker-polls.md): Polling storage nodes without a storm, and 1,800 nodes on one machine.
- [declared-input](declared-input.md): Refusing input that an operation does not declare.
- [insecure-defaults](insecure-defaults.md): Open metrics, unlimited file links and the scopes of tokens.
- [unreferenced-files](unreferenced-files.md): Hiding a package's private files.
- [availability](availability.md): Publishing and withdrawing at a time.

## Network, CPU and memory

- [cluster-communication](cluster-communication.md): Which role calls which.
- [fragment-transport](fragment-transport.md): The read protocol.
- [fragment-receive](fragment-receive.md): Receiving in place from peers that may pause.
- [read-cpu](read-cpu.md): The CPU of a read at saturation.
- [scheduler-wakeups](scheduler-wakeups.md): The CPU of a read at a low rate.
- [connection-storm](connection-storm.md): Restarting all gateways.
- [gateway-memory](gateway-memory.md): A gateway with 10,000 viewers.
- [stream-owners](stream-owners.md): One gateway for each stream, and what forwarding costs.
- [gateway-saturation](gateway-saturation.md): Why HTTP/2 collapsed without CPU time.
- [gateway-collapse](gateway-collapse.md): Handshakes that kept a gateway overloaded, and the queue that the runtime hides.
- [gateway-budget](gateway-budget.md): One memory budget, flow control for reads, and HTTP/2.
- [download-memory](download-memory.md): Slow downloads that block nobody.
- [delegated-reads](delegated-reads.md): The viewer's gateway reads the bytes that a stream's owner selects.
- [direct-delivery](direct-delivery.md): Redirecting viewers to a replica's node, and why the tier stays.
- [tls-records](tls-records.md): The roofline of crypto/tls, and a faster record layer that was removed.
- [readiness](readiness.md): When a gateway is unready.
- [gateway-isolation](gateway-isolation.md): Whether one gateway can harm the others' viewers.
- [unequal-gateways](unequal-gateways.md): Moving streams from slow gateways to those with spare CPU time.

## Testing and measuring

- [fault-checking](fault-checking.md): Checking the guarantees from recorded histories.
- [ci-speed](ci-speed.md): CI as concurrent jobs, and stored data instead of old executables.
- [checking-read-replicas](checking-read-replicas.md): The independent check of read replicas, forwarding and the new rebuild.
- [checking-takedowns-and-open-files](checking-takedowns-and-open-files.md): The check of their fixes, of open files, and at the admission limit.
- [checking-the-growth-round](checking-the-growth-round.md): The check of the trash, availability, the change log and the S3 endpoint.
- [model-test](model-test.md): A model-based test of recovery, and what it found.
- [checking-all-features](checking-all-features.md): The same check with every feature at once.
- [checking-the-bug-round](checking-the-bug-round.md): Every long check on one commit, and what each cost or found.
- [checking-the-final-code](checking-the-final-code.md): Faults aimed at delegated reads, passed load and old catalog disks, and the final runs.
- [reviewing-changed-tests](reviewing-changed-tests.md): Whether the edited tests are as strict as before.
- [benchmark-method](benchmark-method.md): Measuring a steady state in a minute.
- [hard-disk-results](hard-disk-results.md): What the runs on emulated disks, capped disks and 1,800 servers found.
- [library-results](library-results.md): Every trial behind the capacities of the library scenarios.
- [capacity-baselines](capacity-baselines.md): Capacity with the default settings, and what limits it.
- [disk-time-at-the-limit](disk-time-at-the-limit.md): Where a disk's time goes at the admission limit.
- [capacity-margins](capacity-margins.md): Background work at the admission limit, and the final trials.
- [adaptive-players](adaptive-players.md): Players that choose their rung, calibrated against real ones.
- [byte-path-baseline](byte-path-baseline.md): Replicas and fragments at their real size, against an nginx proxy.
- [peak-on-machines](peak-on-machines.md): The peak with default settings on 225 and 1,800 servers, with and without flash.
- [where-the-time-goes](where-the-time-goes.md): The limit of 225 servers, and what stands in its way.
- [library-on-machines](library-on-machines.md): Ladders with read replicas on capped disks and on 1,800 servers.
- [hard-disk-workload](hard-disk-workload.md): A short trial that stands for 40 million videos on hard disks.
- [scale](scale.md): Running 1,800 servers.
- [feature-timings](feature-timings.md): Every feature through every interface, and slow downloads and edits of titles.
- [component-timings](component-timings.md): Timings of procedures, clients and components.
- [figures-v0.7.0](figures-v0.7.0.md): The measurements of v0.5.0 to v0.7.0. *Superseded by the [current figures](../docs/benchmarks.md).*
- [figures-v0.4.0](figures-v0.4.0.md): The measurements of v0.4.0. *Superseded likewise.*
- [baseline](baseline.md): The measurements of v0.1.0. *Superseded likewise.*
- [package-splits](package-splits.md): Splitting the catalog, the gateway and the commands.
