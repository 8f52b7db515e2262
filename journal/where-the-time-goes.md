# Where the time goes at full size

## Question

One 32-core machine gives each node two cores, no delay and one disk. It cannot show whether five 8-core machines hold 30,000 write transactions and 200,000 reads a second,
on 20 GB, with a zone down and through blips, or what they wait for if they do not. That takes five machines for the nodes, and six for 15,000 connections and their routers.
