/** The row changes of an external source, independent of their encoding. */
package io.blipdb.sql.rowevent;
