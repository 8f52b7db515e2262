/** The durable log of ordered entries, which is also the cache from which peers catch up. */
package io.blipdb.group.log;
