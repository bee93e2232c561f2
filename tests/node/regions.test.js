// Moves and revocation through the unmodified Node.js driver.

import assert from "node:assert/strict";
import { test } from "node:test";
import { MongoClient } from "mongodb";
import { connectClient, createDatabase, regions } from "./cluster.js";

test("callbacks in every region commit once while their database moves", async (context) => {
  const clients = Object.keys(regions).map((region) => connectClient(context, region));
  const name = await createDatabase(clients[0], "us-east");
  let isMoving = true;
  const writers = clients.map(async (client, index) => {
    const entries = client.db(name).collection(`entries_${index}`);
    /** @type {number[]} */
    const expected = [];
    while (isMoving) {
      const number = expected.length;
      await client.withSession((session) => session.withTransaction(() => entries.insertOne({ number }, { session })));
      expected.push(number);
    }
    const stored = await entries.find().sort({ number: 1 }).toArray();
    assert.deepEqual(stored.map((entry) => entry.number), expected);
  });
  const moveDatabase = async () => {
    for (const toRegion of ["eu-west", "ap-south", "us-east"]) {
      await clients[0].db("admin").command({ moveDatabase: name, toRegion });
    }
  };
  await Promise.all([...writers, moveDatabase().finally(() => (isMoving = false))]);
});

test("an open connection of a dropped user gets Unauthorized", async (context) => {
  const root = connectClient(context, "us-east");
  const name = await createDatabase(root, "eu-west");
  await root.db("admin").command({ createUser: name, pwd: "password", roles: [{ role: "read", db: name }] });
  const client = new MongoClient(regions["eu-west"].uri.replace(/\/\/.*@([^,/]*)[^/]*/, `//${name}:password@$1`));
  context.after(() => client.close());
  const entries = client.db(name).collection("entries");
  assert.equal(await entries.findOne(), null);

  await root.db("admin").command({ dropUser: name });
  const deadline = performance.now() + 10_000;
  await assert.rejects(async () => {
    while (performance.now() < deadline) {
      await entries.findOne();
    }
  }, { code: 13 });
});
