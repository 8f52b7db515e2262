/** Replicas and standbys: how they follow the committed log through one member, and how other nodes serve them. */
package io.blipdb.group.learner;
