/** Network namespaces, volumes and cores that make one machine act as several hosts. */
package io.blipdb.testkit.fault.host;
