// Usage: node waiting_statement.js URI DATABASE
// Runs a transaction whose first insert is a duplicate of `_id` 0, while its second insert waits for a new connection.

import assert from "node:assert/strict";
import { MongoClient } from "mongodb";

const [uri, databaseName] = process.argv.slice(2);
/** @type {Promise<unknown>} */
let connectionDelay = Promise.resolve();
// Uses only the first front, under a host name, so that each new connection calls `lookup`.
const client = await new MongoClient(uri.replace(/@[\d.]+(:\d+)[^/]*/, "@localhost$1"), {
  autoSelectFamily: false,
  lookup: (_hostname, _options, callback) => void connectionDelay.then(() => callback(null, "127.0.0.1", 4)),
}).connect();
try {
  /** @type {import("mongodb").Collection<{_id: number}>} */
  const entries = client.db(databaseName).collection("entries");
  const session = client.startSession();
  /** @type {Promise<unknown>[]} */
  let inserts = [];
  /** @type {Promise<void>} */
  const transaction = session.withTransaction(async () => {
    await entries.findOne({}, { session });
    connectionDelay = Promise.allSettled([transaction]);
    inserts = [0, 1].map((_id) => entries.insertOne({ _id }, { session }));
    await Promise.all(inserts);
  });
  await assert.rejects(transaction, { code: 11000 });
  await Promise.allSettled(inserts);
} finally {
  await client.close();
}
