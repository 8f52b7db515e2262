/** The tables and plots of fault runs. */
package io.blipdb.testkit.fault.report;
