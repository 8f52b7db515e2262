/**
 * Hides packet loss on a TCP connection by also sending its bytes, which TLS has already encrypted and authenticated,
 * in UDP datagrams. It only saves time: TCP still carries every byte, and works alone where UDP is blocked. See
 * journal/packet-loss.md.
 */
package io.blipdb.group.transport.repair;
