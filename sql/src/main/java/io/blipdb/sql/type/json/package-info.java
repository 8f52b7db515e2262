/** The text form of JSON documents, and paths into them. */
package io.blipdb.sql.type.json;
