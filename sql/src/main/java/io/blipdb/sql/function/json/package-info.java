/** Functions that build, search and modify JSON documents. */
package io.blipdb.sql.function.json;
