/** MySQL wire protocol and authentication. */
package io.blipdb.mysql;
