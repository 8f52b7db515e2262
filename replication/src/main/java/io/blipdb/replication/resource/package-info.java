/** The disk space and heap of all members, which limit what any one of them accepts. */
@NullMarked
package io.blipdb.replication.resource;

import org.jspecify.annotations.NullMarked;
