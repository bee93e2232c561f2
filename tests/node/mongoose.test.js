// Mongoose with one `useDb` connection per user database.

import assert from "node:assert/strict";
import { test } from "node:test";
import mongoose from "mongoose";
import { connectClient, createDatabase, regions } from "./cluster.js";

const habitSchema = new mongoose.Schema({
  name: { type: String, required: true, unique: true },
  streak: { type: Number, default: 0 },
  tags: { type: [String], index: true },
});
const checkInSchema = new mongoose.Schema(
  { habit: { type: mongoose.Schema.Types.ObjectId, ref: "Habit" }, day: Number },
  { timestamps: true },
).index({ habit: 1, day: -1 }, { unique: true });

/**
 * Connects as a new application process would, which makes Mongoose send `create` and `createIndexes`.
 * @param {import("node:test").TestContext} context
 * @param {string} [name] An existing database. By default a new one is created.
 */
async function openModels(context, name) {
  name ??= await createDatabase(connectClient(context, "us-east"), "us-east");
  const rootConnection = await mongoose.createConnection(regions["us-east"].uri).asPromise();
  context.after(() => rootConnection.close());
  const connection = rootConnection.useDb(name, { useCache: true });
  const Habit = connection.model("Habit", habitSchema);
  const CheckIn = connection.model("CheckIn", checkInSchema);
  await Promise.all([Habit.init(), CheckIn.init()]);
  return { connection, Habit, CheckIn };
}

test("autoIndex creates the unique indexes", async (context) => {
  const { Habit } = await openModels(context);
  await Habit.create({ name: "swim" });
  await assert.rejects(Habit.create({ name: "swim" }), { code: 11000, keyValue: { name: "swim" } });
  assert.deepEqual(await Habit.diffIndexes(), { toDrop: [], toCreate: [] });
});

test("save and populate documents", async (context) => {
  const { Habit, CheckIn } = await openModels(context);
  const habit = await Habit.create({ name: "swim" });
  habit.tags.push("water");
  await habit.save();
  await CheckIn.insertMany([1, 2].map((day) => ({ habit, day })));
  const checkIns = await CheckIn.find({}, "day habit -_id").sort("-day").populate("habit", "tags -_id").lean();
  assert.deepEqual(
    checkIns,
    [2, 1].map((day) => ({ habit: { tags: ["water"] }, day })),
  );
});

test("a transaction commits once while another process repeats autoIndex", async (context) => {
  const { connection, Habit, CheckIn } = await openModels(context);
  const habit = await Habit.create({ name: "swim" });
  let attemptCount = 0;
  await connection.transaction(async (session) => {
    attemptCount += 1;
    await new CheckIn({ habit, day: 1 }).save({ session });
    await openModels(context, connection.name);
    await Habit.findByIdAndUpdate(habit.id, { $inc: { streak: 1 } }, { session });
  });
  const failedTransaction = connection.transaction(async (session) => {
    await Habit.updateOne({}, { $inc: { streak: 1 } }, { session });
    await new CheckIn({ habit, day: 1 }).save({ session });
  });
  await assert.rejects(failedTransaction, { code: 11000 });
  assert.deepEqual([attemptCount, await Habit.distinct("streak"), await CheckIn.countDocuments()], [1, [1], 1]);
});
