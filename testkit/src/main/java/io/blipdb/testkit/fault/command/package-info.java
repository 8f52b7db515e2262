/** The {@code faults} command, which runs the fault matrix and writes its reports. */
package io.blipdb.testkit.fault.command;
