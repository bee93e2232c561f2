// Change streams through the unmodified Node.js driver and Mongoose.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import mongoose from "mongoose";
import { connectClient, createDatabase, regions } from "./cluster.js";

test("a stream in another region follows its database through a move and a drop", async (context) => {
  const [writer, reader] = [connectClient(context, "us-east"), connectClient(context, "eu-west")];
  const name = await createDatabase(writer, "us-east");
  const entries = writer.db(name).collection("entries");
  const stream = reader.db(name).watch([], { fullDocument: "updateLookup", maxAwaitTimeMS: 10 });
  assert.equal(await stream.tryNext(), null);

  await entries.insertOne({ mood: 1 });
  await writer.db("admin").command({ moveDatabase: name, toRegion: "ap-south" });
  await writer.withSession((session) =>
    session.withTransaction(() => entries.updateOne({}, { $inc: { mood: 1 } }, { session })),
  );
  const [insertion, update] = [await stream.next(), await stream.next()];
  assert(insertion.operationType === "insert" && update.operationType === "update");
  assert.deepEqual([update.updateDescription.updatedFields, update.fullDocument?.mood], [{ mood: 2 }, 2]);

  await writer.db(name).dropDatabase();
  for (const expectedType of ["drop", "dropDatabase", "invalidate"]) {
    assert.equal((await stream.next()).operationType, expectedType);
  }
});

test("a Mongoose model emits its changes", async (context) => {
  const dbName = await createDatabase(connectClient(context, "us-east"), "us-east");
  const connection = await mongoose.createConnection(regions["us-east"].uri, { dbName }).asPromise();
  context.after(() => connection.close());
  const Entry = connection.model("Entry", new mongoose.Schema({ mood: Number }));
  const stream = Entry.watch([{ $match: { "fullDocument.mood": 5 } }]);
  await once(stream, "resumeTokenChanged");
  const change = once(stream, "change");
  await Entry.create([{ mood: 1 }, { mood: 5 }]);
  assert.equal((await change)[0].fullDocument.mood, 5);
  await stream.close();
});
