# The Debian package, alert rules and dashboard

A review from an operator's side found two systemd units, a manual installation of six commands, and alerts only as prose.

## The package

It has the archive's files in `/opt/blipdb`, so the units and the manual serve both. `dpkg-deb` builds it from the archive's staging directory.
debhelper was not tried: its default scripts start and restart services, and the rest of it would be unused.

| When a node runs during an upgrade or removal | Verdict |
|---|---|
| Restart or stop it, as Debian's services do | Configuration management would do that on all members at once, and an upgrade from 0.3.0 has a required order. |
| Replace the files and leave it running | dpkg deletes `lib/VERSION` and replaces the runtime under a JVM that loads both on demand. After a crash, `Restart=on-failure` would start the new release, which serves no client until its cluster version starts. |
| Refuse (chosen) | One call of `start-stop-daemon --status`. The procedure is the archive's: stop, install, start. |

`/var/lib/blipdb` is created by piping a line to `systemd-tmpfiles`. A file in `tmpfiles.d` would expose the data to `systemd-tmpfiles --purge`.
The router's directory is left to its unit, because `scp -r` into an existing directory would nest the files.
The scripts honour `DPKG_ROOT`, so the test installs into a temporary directory. It has no running systemd: it checks the units with `systemd-analyze verify`, and starts the node with `setpriv`.

The manual's steps were also run in a chroot on an overlay of a Debian 12 system: `apt-get install`, a node and a router as the user `blipdb`, a refused and a permitted upgrade, a purge, and then the archive's steps.
They worked as written, apart from `systemctl start`, which needs a running systemd. The units' sandboxing therefore remains untested.

## The rules

Turning the prose into expressions showed three defects in it.

- "`blipdb_archived_seqno` stays behind" cannot tell a node without an archive from one whose archive has never worked, since both report 0. Hence `blipdb_archive_enabled`.
- "`blipdb_link_up` stays 0" also holds for every link from a stopped member. The rule keeps only senders that are reachable.
- `blipdb_archive_gap_seqno` stays set after the backup that is its remedy, so the rule fires on an increase.

Three nodes and a router from the package were scraped with the unchanged rules and 15 s intervals, under about 85 inserts a second.

| Event | Alerts that fired, and after how long |
|---|---|
| A node is killed | `NodeDown` and `MemberMissing`, 78 s. All 31 queries of the dashboard had data. |
| A second one is killed | `RequestsRefused`, 39 s; `RouterWithoutNode`, 48 s; `ClusterUnavailable`, 63 s; `NodeDown`, 78 s |
| Both start | All but `RequestsRefused`, with its window of 5 minutes, ended within 36 s. |

That run showed that a router drops the series of a dead node once its channel is closed and fenced. The first rule, `max(blipdb_router_node_healthy) == 0`, is silent without any series, as for a router that starts while no node is reachable. A router that loses all nodes at once keeps its series, contrary to a first guess, because no node confirms the fences.

conda-forge's Prometheus 2.34 has no `promtool`, and installing Debian's 2.42 starts a service, so `scripts/setup` unpacks the latter.
Neither source offered Grafana. The dashboard's queries are tested on Prometheus, but its rendering is not.
