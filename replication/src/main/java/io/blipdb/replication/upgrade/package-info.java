/**
 * The rules of the released cluster versions 1, 3 and 4, which an upgraded member follows until the log records the version of
 * this release. Every node must reach the verdicts that those releases reached, so the behavior of this package never changes.
 * It uses nothing of {@code io.blipdb.replication.lock}, and has its own copy of each constant and predicate that it depends on.
 */
package io.blipdb.replication.upgrade;
