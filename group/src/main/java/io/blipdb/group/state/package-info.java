/** The state that all parts of the protocol core share: the local replica, the peers and the clock. */
package io.blipdb.group.state;
