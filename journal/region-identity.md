# Region identity

## Problem

A region's id was its position in `regions`. A store that restarted with two entries swapped adopted the catalog's
topology, kept its wrong id, joined the other region's placement shard and stored that region's documents.

## Options

| Option | Result |
| --- | --- |
| Derive the id from the name | Ids are in every shard id on disk, and 16 bits collide. |
| Compare the lists in the handshake | Neither side can tell which is wrong, and two regions that are both configured as the next one pass. |
| Store the id in the data directory's identity | It does nothing for an empty directory, and pins a wrong id at the first start. |
| **Compare with the catalog's topology, and accept no replica of another id** | Chosen. |

Only a wrong id of the node's own region is fatal. If any difference were, adding two regions in another order than
the shared configuration lists them would stop every node of the cluster.

A store answers no probe for another region's shard, so a misconfigured founder creates no group before it learns the
topology and exits, and its empty directory stays usable.
