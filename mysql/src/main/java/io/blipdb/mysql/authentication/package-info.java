/** The packets and challenge-response algorithms of the connection phase. */
package io.blipdb.mysql.authentication;
