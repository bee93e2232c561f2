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
  const schema = new mongoose.Schema({ count: Number, status: String, tags: [String], notes: [{ text: String }] });
  const Entry = connection.model("Entry", schema);
  await Entry.init();
  const { _id } = await Entry.create({ count: 0 });

  /**
   * Runs `write` in a transaction whose first `conflictCount` attempts conflict.
   * @param {(session: import("mongoose").ClientSession, attemptIndex: number) => Promise<unknown>} write
   * @param {{ conflictCount?: number, causalConsistency?: boolean, restoresDocuments?: boolean }} options
   */
  async function runWithConflict(write, options = {}) {
    const { conflictCount = 1, causalConsistency = true, restoresDocuments = false } = options;
    let attemptCount = 0;
    /** @param {import("mongoose").ClientSession} session */
    const runAttempt = async (session) => {
      const counter = await Entry.findById(_id).session(session).orFail();
      await counter.set({ count: (counter.count ?? 0) + 1 }).save();
      await write(session, attemptCount);
      if (++attemptCount <= conflictCount) await Entry.updateOne({ _id }, { count: 10 * attemptCount });
    };
    if (restoresDocuments) return connection.transaction(runAttempt);
    await (await connection.startSession({ causalConsistency })).withTransaction(runAttempt);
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

test("a rerun that omits array changes from before the callback does not commit", async (context) => {
  for (const methods of ["push push", "addToSet addToSet", "pull push", "set push"]) {
    for (const options of [{}, { conflictCount: 2 }, { causalConsistency: false }]) {
      const { Entry, runWithConflict } = await openModel(context);
      const entry = await Entry.create({ tags: ["a", "b", "c"] });
      const tags = /** @type {mongoose.Types.Array<string>} */ (entry.tags);
      let tagCount = 0;
      /** @type {Record<string, () => unknown>} */
      const changes = {
        push: () => tags.push("d"),
        addToSet: () => tags.addToSet(`tag ${++tagCount}`),
        pull: () => tags.pull("a"),
        set: () => tags.unshift("d"),
      };
      const [earlierChange, change] = methods.split(" ").map((method) => changes[method]);
      earlierChange();
      const transaction = runWithConflict(async (session) => {
        change();
        await entry.save({ session });
      }, options);
      await assert.rejects(transaction, { code: 112, message: /omits a write/ }, methods);
      assert.deepEqual(await Entry.distinct("tags"), ["a", "b", "c"]);
    }
  }
});

test("a rerun that omits an edit does not commit if a later save has the same operator", async (context) => {
  for (const conflictCount of [1, 2]) {
    const { Entry, runWithConflict } = await openModel(context);
    const entry = await Entry.create({ notes: [{ text: "a" }] });
    const transaction = runWithConflict(
      async (session) => {
        entry.notes[0].text = "edited";
        for (const text of ["b", "c"]) {
          entry.notes.push({ text });
          await entry.save({ session });
        }
      },
      { conflictCount },
    );
    await assert.rejects(transaction, { code: 112, message: /omits a write/ });
    assert.deepEqual(await Entry.distinct("notes.text"), ["a"]);
  }
});

test("a rerun that removes fewer subdocuments of a document from outside does not commit", async (context) => {
  const { Entry, runWithConflict } = await openModel(context);
  const entry = await Entry.create({ notes: [{ text: "a" }, { text: "b" }, { text: "c" }] });
  entry.notes.pull(entry.notes[0]._id);
  const transaction = runWithConflict(async (session) => {
    entry.notes.pull(entry.notes[0]._id);
    await entry.save({ session });
  });
  await assert.rejects(transaction, { code: 112, message: /omits a write/ });
});

test("a rerun may send fewer elements or another increment if it has no document from outside", async (context) => {
  for (const method of ["find", "cursor", "findOneAndUpdate", "updateOne"]) {
    const { Entry, runWithConflict } = await openModel(context);
    const { _id } = await Entry.create({ count: 100 });
    await runWithConflict(async (session, attemptIndex) => {
      const tags = attemptIndex === 0 ? ["a", "b"] : ["c"];
      if (method === "updateOne") {
        const update = { $push: { tags: { $each: tags } }, $inc: { count: tags.length } };
        return Entry.updateOne({ _id }, update, { session });
      }
      let entry;
      if (method === "find") entry = await Entry.findById(_id).session(session);
      if (method === "findOneAndUpdate") entry = await Entry.findOneAndUpdate({ _id }, { status: "open" }, { session });
      if (method === "cursor") for await (entry of Entry.find().sort("_id").session(session).cursor({ batchSize: 1 }));
      assert.ok(entry);
      entry.tags.push(...tags);
      return entry.$inc("count", tags.length).save({ session });
    });
    assert.deepEqual([await Entry.distinct("count"), await Entry.distinct("tags")], [[11, 101], ["c"]], method);
  }
});

test("a rerun may save fewer elements in a loaded document whose _id is an int64", async (context) => {
  const { Entry, runWithConflict } = await openModel(context);
  const Order = Entry.db.model("Order", new mongoose.Schema({ _id: Number, tags: [String] }));
  await Order.init();
  await Order.db.db?.command({ insert: "orders", documents: [{ _id: 1n, tags: [], __v: 0 }] });
  await runWithConflict(async (session, attemptIndex) => {
    const order = await Order.findOne().session(session).orFail();
    order.tags.push(...(attemptIndex === 0 ? ["a", "b"] : ["b"]));
    await order.save();
  });
  assert.deepEqual(await Order.distinct("tags"), ["b"]);
});

test("a rerun of a bulkSave or of a save with $inc does not commit with fewer elements", async (context) => {
  for (const method of ["bulkSave", "save"]) {
    const { Entry, runWithConflict } = await openModel(context);
    const entry = await Entry.create({ count: 0 });
    entry.tags.push("a");
    const transaction = runWithConflict((session) => {
      entry.tags.push("b");
      return method === "save" ? entry.$inc("count", 1).save({ session }) : Entry.bulkSave([entry], { session });
    });
    await assert.rejects(transaction, { code: 112, message: /omits a write/ }, method);
  }
});

test("a rerun that repeats the array changes of a document from outside commits", async (context) => {
  const { Entry, runWithConflict } = await openModel(context);
  const entry = await Entry.create({});
  await runWithConflict(async (session, attemptIndex) => {
    entry.notes.push({ text: `attempt ${attemptIndex}` });
    await entry.save({ session });
  });
  assert.deepEqual(await Entry.distinct("notes.text"), ["attempt 1"]);
});

test("a rerun of connection.transaction() that doubles a change does not commit", async (context) => {
  for (const method of ["push", "addToSet", "pull", "$inc", "bulkSave", "pop", "unshift"]) {
    for (const conflictCount of [1, 2]) {
      const { Entry, runWithConflict } = await openModel(context);
      const entry = await Entry.create({ count: 100, tags: ["a", "b", "c"] });
      const tags = /** @type {mongoose.Types.Array<string>} */ (entry.tags);
      const transaction = runWithConflict(
        (session) => {
          if (method === "addToSet") entry.notes.addToSet({ text: "d" });
          else if (method === "pull") tags.pull(tags[0]);
          else if (method === "pop") tags.pop();
          else if (method === "unshift") tags.unshift("d");
          else if (method === "$inc") entry.$inc("count", 5).increment();
          else tags.push("d");
          return method === "bulkSave" ? Entry.bulkSave([entry], { session }) : entry.save({ session });
        },
        { conflictCount, restoresDocuments: true },
      );
      await assert.rejects(transaction, { code: 112, message: /doubles it/ }, method);
      assert.deepEqual(await Entry.distinct("tags"), ["a", "b", "c"]);
    }
  }
});

test("a rerun that doubles a change does not commit if one of its queries returns the document", async (context) => {
  for (const method of ["push", "$inc"]) {
    const { Entry, runWithConflict } = await openModel(context);
    const entry = await Entry.create({ count: 100, tags: ["a"] });
    const transaction = runWithConflict(
      async (session) => {
        await Entry.find({ tags: "a" }).session(session);
        if (method === "push") entry.tags.push("b");
        else entry.$inc("count", 5).increment();
        await entry.save({ session });
      },
      { restoresDocuments: true },
    );
    await assert.rejects(transaction, { code: 112, message: /doubles it/ }, method);
    assert.deepEqual([await Entry.distinct("count"), await Entry.distinct("tags")], [[10, 100], ["a"]]);
  }
});

test("a rerun of connection.transaction() that doubles no change commits", async (context) => {
  const expectedTags = { earlier: "ab", twoSaves: "abc", addToSet: "ab", pull: "", loaded: "abb", created: "ab" };
  for (const [method, expected] of Object.entries(expectedTags)) {
    for (const conflictCount of [1, 2]) {
      const { Entry, runWithConflict } = await openModel(context);
      let entry = await Entry.create({ count: 100, tags: ["a"] });
      const tags = /** @type {mongoose.Types.Array<string>} */ (entry.tags);
      if (method === "earlier" || method === "twoSaves") entry.$inc("count", 5).tags.push("b");
      await runWithConflict(
        async (session, attemptIndex) => {
          if (method === "loaded") entry = await Entry.findById(entry._id).session(session).orFail();
          if (method === "created") entry = await new Entry({ tags: ["a"] }).save({ session });
          if (method === "loaded" || method === "created") entry.tags.push("b");
          if (method === "loaded" && attemptIndex > 0) entry.tags.push("b");
          if (method === "addToSet") tags.addToSet("b");
          if (method === "pull") tags.pull("a");
          await entry.save({ session });
          if (method !== "twoSaves") return;
          tags.push("c");
          await entry.save({ session });
        },
        { conflictCount, restoresDocuments: true },
      );
      assert.equal((await Entry.findById(entry._id).orFail()).tags.join(""), expected, method);
    }
  }
});

test("a rerun that loads its document may replace an array by one of another length", async (context) => {
  for (const method of ["save", "bulkSave", "withoutSession", "resetVersion"]) {
    for (const restoresDocuments of [false, true]) {
      const { Entry, runWithConflict } = await openModel(context);
      const { _id } = await Entry.create({ tags: ["a", "b"] });
      await runWithConflict(
        async (session, attemptIndex) => {
          const entry = await Entry.findById(_id, null, method === "withoutSession" ? {} : { session }).orFail();
          entry.tags.shift();
          await (method === "bulkSave" ? Entry.bulkSave([entry], { session }) : entry.save({ session }));
          if (method === "resetVersion") {
            await Entry.updateOne({ _id, __v: entry.__v }, { __v: 0, tags: ["bcc"] }, { session });
          }
          if (attemptIndex < 2) await Entry.updateOne({ _id }, { $push: { tags: "c" }, $inc: { __v: 1 } });
        },
        { conflictCount: 2, restoresDocuments },
      );
      assert.equal((await Entry.findById(_id).orFail()).tags.join(""), "bcc", method);
    }
  }
});

test("a rerun that loads its document without the session may assign a longer array", async (context) => {
  const { Entry, runWithConflict } = await openModel(context);
  const { _id } = await Entry.create({});
  await runWithConflict(async (session, attemptIndex) => {
    const entry = await Entry.findById(_id).orFail();
    await Entry.bulkSave([entry.set({ tags: ["a", "b"].slice(0, attemptIndex + 1) })], { session });
  });
  assert.deepEqual(await Entry.distinct("tags"), ["a", "b"]);
});

test("a rerun whose update requires the version of its aborted attempt does not commit", async (context) => {
  for (const conflictCount of [1, 2]) {
    const { Entry, runWithConflict } = await openModel(context);
    const { _id } = await Entry.create({ tags: ["a", "b"] });
    // These are the commands of `bulkSave()` in Mongoose 7.8, which ignores an unmatched update.
    const transaction = runWithConflict(
      (session, attemptIndex) =>
        Entry.updateOne({ _id, __v: attemptIndex }, { $set: { tags: ["a"] }, $inc: { __v: 1 } }, { session }),
      { conflictCount },
    );
    await assert.rejects(transaction, { code: 112, message: /omits a write/ });
    assert.deepEqual(await Entry.distinct("count"), [10 * conflictCount]);
  }
});

test("a rerun commits if another client has outdated the version that its update requires", async (context) => {
  const { Entry, runWithConflict } = await openModel(context);
  const { _id } = await Entry.create({ tags: ["a"] });
  await runWithConflict(async (session, attemptIndex) => {
    await Entry.updateOne({ _id, __v: 0 }, { $set: { tags: ["b"] }, $inc: { __v: 1 } }, { session });
    if (attemptIndex === 0) await Entry.updateOne({ _id }, { $inc: { __v: 1 } });
  });
  assert.deepEqual([await Entry.distinct("count"), await Entry.distinct("tags")], [[11], ["a"]]);
});

test("a rerun commits a later save that replaces an array only if it doubles no change", async (context) => {
  for (const method of ["pop", "unshift", "spread", "assign"]) {
    for (const conflictCount of [1, 2]) {
      const { Entry, runWithConflict } = await openModel(context);
      const entry = await Entry.create({ tags: ["a", "b", "c"] });
      const transaction = runWithConflict(
        async (session) => {
          await entry.set({ status: "open" }).save({ session });
          if (method === "pop") entry.tags.pop();
          if (method === "unshift") entry.tags.unshift("d");
          if (method === "spread") entry.set({ tags: [...entry.tags, "d"] });
          if (method === "assign") entry.set({ tags: ["d"] }).markModified("tags");
          await entry.save({ session });
        },
        { conflictCount, restoresDocuments: true },
      );
      await (method === "assign" ? transaction : assert.rejects(transaction, { code: 112 }, method));
      assert.equal((await Entry.findById(entry._id).orFail()).tags.join(""), method === "assign" ? "d" : "abc");
    }
  }
});

test("a rerun that loads its document may change an array's length after an earlier update", async (context) => {
  for (const method of ["save", "assignVersion", "assignVersionAndArray", "setElement"]) {
    for (const usesSession of [false, true]) {
      const { Entry, runWithConflict } = await openModel(context);
      const { _id } = await Entry.create({ tags: ["a", "b"] });
      await runWithConflict(
        async (session, attemptIndex) => {
          const entry = await Entry.findById(_id, null, usesSession ? { session } : {}).orFail();
          const { __v, tags } = entry.toObject();
          if (method === "save") await entry.set({ status: "open" }).save({ session });
          if (method === "setElement") await entry.set("tags.0", "d").save({ session });
          if (method === "assignVersion") await Entry.updateOne({ _id }, { __v, status: "open" }, { session });
          if (method === "assignVersionAndArray") await Entry.updateOne({ _id, __v }, { __v, tags }, { session });
          entry.tags.shift();
          await entry.save({ session });
          if (attemptIndex < 2) await Entry.updateOne({ _id }, { $push: { tags: "c" }, $inc: { __v: 1 } });
        },
        { conflictCount: 2, restoresDocuments: true },
      );
      assert.equal((await Entry.findById(_id).orFail()).tags.join(""), "bcc", method);
    }
  }
});

test("a rerun whose positional update requires the version of its aborted attempt does not commit", async (context) => {
  for (const conflictCount of [1, 2]) {
    const { Entry, runWithConflict } = await openModel(context);
    const { _id } = await Entry.create({ tags: ["a"] });
    // These are the commands of two `bulkSave()` calls in Mongoose 7.8.
    const transaction = runWithConflict(
      async (session, attemptIndex) => {
        await Entry.updateOne({ _id, __v: attemptIndex }, { $set: { "tags.0": "b" } }, { session });
        await Entry.updateOne({ _id }, { $push: { tags: { $each: ["c"] } }, $inc: { __v: 1 } }, { session });
      },
      { conflictCount },
    );
    await assert.rejects(transaction, { code: 112, message: /omits a write/ });
    assert.deepEqual(await Entry.distinct("tags"), ["a"]);
  }
});

test("a rerun that loads without the session commits although a conditional update matches nothing", async (context) => {
  const { Entry, runWithConflict } = await openModel(context);
  const { _id } = await Entry.create({ status: "open", tags: ["a"] });
  await runWithConflict(async (session, attemptIndex) => {
    const { __v } = await Entry.findById(_id).orFail();
    await Entry.updateOne({ _id, __v, status: "open" }, { $set: { "tags.0": "b" } }, { session });
    if (attemptIndex === 0) await Entry.updateOne({ _id }, { status: "closed", $inc: { __v: 1 } });
  });
  assert.deepEqual([await Entry.distinct("count"), await Entry.distinct("tags")], [[11], ["a"]]);
});

test("a rerun that loads without the session commits if its save matched nothing in any attempt", async (context) => {
  for (const update of [{ $set: { "tags.0": "c" } }, { $set: { tags: ["c"] }, $inc: { __v: 1 } }]) {
    const { Entry, runWithConflict } = await openModel(context);
    const { _id } = await Entry.create({ tags: ["a"] });
    // These are the commands of two `bulkSave()` calls in Mongoose 6.13, which keeps the document's `__v`.
    await runWithConflict(async (session, attemptIndex) => {
      const { __v } = await Entry.findById(_id).orFail();
      await Entry.updateOne({ _id }, { $push: { tags: { $each: ["b"] } }, $inc: { __v: 1 } }, { session });
      await Entry.updateOne({ _id, __v }, update, { session });
      if (attemptIndex === 0) await Entry.updateOne({ _id }, { $inc: { __v: 1 } });
    });
    assert.deepEqual([await Entry.distinct("count"), await Entry.distinct("tags")], [[11], ["a", "b"]]);
  }
});

test("a rerun that replaces an array commits only if it doubles no push to a nested array", async (context) => {
  for (const method of ["doubled", "earlier", "loaded", "withoutSession"]) {
    const { Entry, runWithConflict } = await openModel(context);
    const Order = Entry.db.model("Order", new mongoose.Schema({ items: [{ tags: [String] }] }));
    await Order.init();
    let order = await Order.create({ items: [{ tags: [] }] });
    order.items.push({ tags: [] });
    order.items[0].tags.push("a");
    const transaction = runWithConflict(
      async (session, attemptIndex) => {
        if (method === "loaded" || method === "withoutSession") {
          order = await Order.findOne({}, null, method === "loaded" ? { session } : {}).orFail();
          order.items.unshift({ tags: attemptIndex === 0 ? [] : ["a"] });
        }
        if (method === "doubled") order.items[0].tags.push("b");
        await order.save({ session });
      },
      { restoresDocuments: true },
    );
    await (method === "doubled" ? assert.rejects(transaction, { code: 112 }) : transaction);
    assert.equal((await Order.findOne().orFail()).items[0].tags.join(""), method === "doubled" ? "" : "a", method);
  }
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
