# Compaction during blips

## Question for separate machines

How much capacity do compaction and the drain take from a saturated node, and do their deferral and a limit on fetch replies lower the blip p99 of a zone's outage?
One machine cannot give five nodes and their clients 8 cores each.
