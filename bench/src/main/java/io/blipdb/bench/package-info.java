/** On-sale load generator for MySQL-protocol clusters. */
package io.blipdb.bench;
