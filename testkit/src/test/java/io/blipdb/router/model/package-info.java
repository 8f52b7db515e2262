/**
 * A queueing model of a cluster at peak load, around the production router core. It predicts latencies and moves, and
 * checks no answer; see journal/load-balancing.md.
 */
package io.blipdb.router.model;
