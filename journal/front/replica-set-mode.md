# A front as a replica set of one member

## Problem

Payload CMS 3.90.2 turns transactions off unless its client has the option `replicaSet`, so an operation whose hook threw stayed stored.
With that option, a driver discards a server that answers `hello` as a `mongos`, and the connection timed out.

## Options

| Option | Result |
| --- | --- |
| Always a replica set | A driver sends everything to one primary, and sends no `recoveryToken`. Fronts would not share the load or replace each other. |
| All fronts of a region as members | They would have to agree on one primary and know each other's addresses, although they keep no shared state. |
| One member, as an option | Chosen. Only `hello` changes. |

A driver replaces the hosts of its connection string by those that `hello` lists, so the front needs its public address.

Without the token, a restarted front cannot trace a repeated commit. It already answered that case with 50940, which has no
`TransientTransactionError` label, so no transaction runs twice. Payload itself has not been run against this mode; the test uses its driver.
