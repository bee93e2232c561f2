// Transactions through the unmodified Node.js driver.

import assert from "node:assert/strict";
import { test } from "node:test";
import { connectClient, createDatabase, regions } from "./cluster.js";

/**
 * Reads the entry count, inserts the entry with that number, and writes the next count.
 * @param {import("mongodb").MongoClient} client
 * @param {string} name
 * @returns {Promise<void>}
 */
function writeEntry(client, name) {
  const profile = client.db(name).collection("profile");
  return client.withSession((session) =>
    session.withTransaction(async () => {
      const number = (await profile.findOne({}, { session }))?.entry_count ?? 0;
      await client.db(name).collection("entries").insertOne({ number }, { session });
      await profile.updateOne({}, { $set: { entry_count: number + 1 } }, { session, upsert: true });
    }),
  );
}

/**
 * @param {import("mongodb").MongoClient} client
 * @param {string} name
 * @returns {Promise<number[]>}
 */
function listEntryNumbers(client, name) {
  const entries = client.db(name).collection("entries").find().sort({ number: 1 });
  return entries.map((entry) => entry.number).toArray();
}

for (const homeRegion of Object.keys(regions)) {
  test(`commit from every region to a database in ${homeRegion}`, async (context) => {
    const clients = Object.keys(regions).map((region) => connectClient(context, region));
    const name = await createDatabase(clients[0], homeRegion);
    for (const client of clients) {
      await writeEntry(client, name);
      assert.equal((await client.db("admin").command({ describeDatabase: name })).region, homeRegion);
    }
    assert.deepEqual(await listEntryNumbers(clients[0], name), [...clients.keys()]);
  });
}

test("concurrent callbacks lose no update", async (context) => {
  const client = connectClient(context, "us-east");
  const name = await createDatabase(client, "us-east");
  const expected = [...Array(40).keys()];
  await Promise.all(expected.map(() => writeEntry(client, name)));
  assert.deepEqual(await listEntryNumbers(client, name), expected);
});

test("a second database aborts the transaction", async (context) => {
  const client = connectClient(context, "us-east");
  const names = await Promise.all([createDatabase(client, "us-east"), createDatabase(client, "us-east")]);
  const transaction = client.withSession((session) =>
    session.withTransaction(async () => {
      for (const name of names) {
        await client.db(name).collection("entries").insertOne({ number: 0 }, { session });
      }
    }),
  );
  await assert.rejects(transaction, { code: 263 });
  assert.deepEqual(await Promise.all(names.map((name) => listEntryNumbers(client, name))), [[], []]);
});
