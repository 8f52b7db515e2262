/** Virtual synchrony over opaque bytes. */
package io.blipdb.group;
