/** The decisions of one router thread, without I/O or a clock, so that a simulator can run them. */
package io.blipdb.router.core;
