// What the Node.js driver sends for one session is stored whole, or the application sees an error.

import assert from "node:assert/strict";
import { test } from "node:test";
import { connectClient, createDatabase } from "./cluster.js";

test("every acknowledged one of a session's concurrent writes is applied", async (context) => {
  const client = connectClient(context, "us-east");
  const counters = client.db(await createDatabase(client, "us-east")).collection("counters");
  await Promise.all(Array.from({ length: 20 }, () => counters.findOne()));
  for (const secondAmount of [1, 2, 1, 2, 1, 2]) {
    const { insertedId: _id } = await counters.insertOne({ count: 0 });
    const session = client.startSession();
    const writes = [1, secondAmount].map(async (amount) => {
      await counters.updateOne({ _id }, { $inc: { count: amount } }, { session });
      return amount;
    });
    const results = await Promise.allSettled(writes);
    const acknowledgedSum = results.reduce((sum, result) => sum + (result.status === "fulfilled" ? result.value : 0), 0);
    assert.ok((await counters.findOne({ _id }))?.count >= Math.max(acknowledgedSum, 1), JSON.stringify(results));
  }
});
