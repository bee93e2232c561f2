# Staged databases and the list of schema failures

## Switching a name
A restore dropped the live database first, so any failure lost it. It now fills a second database and switches the name.

- **Publishing the new route first** is one catalog write, but a front with a cached route would keep writing to the old
  copy. The switch drops the old copy at its home first, and then replaces the route. In between, fronts get `NotHere` and
  ask again. The name is never absent, so automatic creation cannot take it.
- **The generated name carries the state**: the new id, the replaced id and region, and the final name. No table is needed,
  a repeated commit recognizes its success, and a catalog that recovers only the routes still knows what to expire. The
  shard stores the final name from the start, so nothing is renamed there.
- **A pending move refuses the switch.** Cancelling it, as a drop does, would silently leave a user in the old region.
- Routes were ordered by id, but a staged database can be older than one that had the name in between. After `NotHere` a
  front now accepts any other id from the catalog.

## Listing the databases that cannot adopt a schema
Asking 30 million databases, or every shard for each status, is too slow, so shards report to the catalog.

- A call from memory is lost with the leader if the database is never used again. Reports are queued in the shard's log.
- Reports can be reordered across a move. Polling the listed databases would repair that, but keeps them active for ever.
  The catalog instead keeps the version that resolved a failure, only for databases that have failed.
- The duplicate-key message quotes documents. Stored in the catalog, they would leave their region and outlive a drop, so
  the report ends before the values.
