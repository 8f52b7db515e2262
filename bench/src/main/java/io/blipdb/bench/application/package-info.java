/** Transactions as general applications write them, which measure how often a client has to retry. */
package io.blipdb.bench.application;
