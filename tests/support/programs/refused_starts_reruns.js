// Usage: node refused_starts_reruns.js URI
// Runs 100 Mongoose transactions that conflict once. Each rerun waits for the end of stdin before its first statement.
// Prints the number of acknowledged transactions and of stored saves.
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const mongoose = require("mongoose");

const TRANSACTION_COUNT = 100;
const connection = mongoose.createConnection(process.argv[2], { dbName: "user_a" });
const Entry = connection.model("Entry", new mongoose.Schema({ value: Number }));
let rerunCount = 0;

async function saveEntry(restartCompletion, index) {
  const [savedEntry, readEntry] = await Entry.insertMany([{ value: 0 }, { value: 2 }]);
  const session = await connection.startSession();
  let attemptCount = 0;
  savedEntry.value = 1;
  await session.withTransaction(async () => {
    if (++attemptCount === 2) {
      if (++rerunCount === TRANSACTION_COUNT) console.log("waiting");
      await restartCompletion;
      await sleep(10 * index);
    }
    await Entry.findById(readEntry._id).session(session);
    await savedEntry.save({ session });
    if (attemptCount === 1) await Entry.updateOne({ _id: readEntry._id }, { $inc: { value: 1 } });
  });
}

async function main() {
  await Entry.init();
  const indexes = [...Array(TRANSACTION_COUNT).keys()];
  const restartCompletion = once(process.stdin.resume(), "end");
  const results = await Promise.allSettled(indexes.map((index) => saveEntry(restartCompletion, index)));
  const acknowledgedCount = results.filter((result) => result.status === "fulfilled").length;
  console.log(JSON.stringify({ acknowledgedCount, storedCount: await Entry.countDocuments({ value: 1 }) }));
  await connection.close();
}

main();
