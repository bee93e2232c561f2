// What the Node.js driver and Mongoose send for one session is stored whole, or the application sees an error.

import assert from "node:assert/strict";
import { test } from "node:test";
import mongoose from "mongoose";
import { connectClient, createDatabase, regions } from "./cluster.js";

/** @param {import("node:test").TestContext} context */
async function openModel(context) {
  const dbName = await createDatabase(connectClient(context, "us-east"), "us-east");
  const connection = await mongoose.createConnection(regions["us-east"].uri, { dbName }).asPromise();
  context.after(() => connection.close());
  const Entry = connection.model("Entry", new mongoose.Schema({ count: Number, status: String }));
  await Entry.init();
  const { _id } = await Entry.create({ count: 0 });

  /**
   * Runs `write` in a transaction whose first commit conflicts.
   * @param {(session: import("mongoose").ClientSession) => Promise<unknown>} write
   */
  async function runWithConflict(write) {
    const session = await connection.startSession();
    let attemptCount = 0;
    await session.withTransaction(async () => {
      const counter = await Entry.findById(_id).session(session).orFail();
      await counter.set({ count: (counter.count ?? 0) + 1 }).save();
      await write(session);
      if (++attemptCount === 1) await Entry.updateOne({ _id }, { count: 10 });
    });
  }
  return { Entry, runWithConflict };
}

test("a rerun that omits a write of a document from outside the callback does not commit", async (context) => {
  for (const method of ["save", "bulkSave", "deleteOne"]) {
    const { Entry, runWithConflict } = await openModel(context);
    const entry = await Entry.create({ status: "draft" });
    const transaction = runWithConflict(async (session) => {
      entry.status = "published";
      if (method === "save") await entry.save({ session });
      if (method === "bulkSave") await Entry.bulkSave([entry], { session });
      if (method === "deleteOne") await entry.deleteOne({ session });
    });
    await assert.rejects(transaction, { code: 112, message: /omits a write/ });
    assert.deepEqual([await Entry.distinct("count"), await Entry.distinct("status")], [[10], ["draft"]]);
  }
});

test("a rerun that loads and creates its documents commits", async (context) => {
  const { Entry, runWithConflict } = await openModel(context);
  await runWithConflict(async (session) => {
    const entry = await new Entry({ status: "draft" }).save({ session });
    await entry.set({ status: "published" }).save({ session });
  });
  assert.deepEqual([await Entry.distinct("count"), await Entry.distinct("status")], [[11], ["published"]]);
});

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
