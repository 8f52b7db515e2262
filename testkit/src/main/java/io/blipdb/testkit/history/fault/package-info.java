/** Random faults on real processes. */
package io.blipdb.testkit.history.fault;
