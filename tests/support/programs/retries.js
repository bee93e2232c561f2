// Runs one scenario of retries.py, and prints its report as JSON. Usage: node retries.js URI OPTIONS_JSON.
const mongoose = require("mongoose");

const options = JSON.parse(process.argv[3]);
const connection = mongoose.createConnection(process.argv[2], { dbName: "user_a" });
const fields = { _id: Number, value: Number };
const Entry = connection.model("Entry", new mongoose.Schema(fields, { autoCreate: false, autoIndex: false }));
const report = { acknowledgedCount: 0, storedCount: 0, errors: {} };

async function recordOutcome(promise) {
  try {
    await promise;
    report.acknowledgedCount++;
  } catch (error) {
    if (!(error instanceof mongoose.mongo.MongoError)) throw error;
    report.errors[error.code ?? error.name] = (report.errors[error.code ?? error.name] ?? 0) + 1;
  }
}

const scenarios = {
  async measureIncrement() {
    const startTime = Date.now();
    await recordOutcome(Entry.collection.updateOne({ _id: 0 }, { $inc: { value: 1 } }));
    report.durationMs = Date.now() - startTime;
  },

  async incrementInOneSession() {
    const session = await connection.startSession();
    const increment = () => recordOutcome(Entry.collection.updateOne({ _id: 0 }, { $inc: { value: 1 } }, { session }));
    await Promise.all(Array.from({ length: options.writeCount }, increment));
  },
};

async function main() {
  await connection.asPromise();
  await Entry.insertMany([{ _id: -1 }, { _id: 0, value: 0 }]);
  await scenarios[options.scenario]();
  for (const entry of await Entry.find()) report.storedCount += entry.value ?? 0;
  await connection.close();
  console.log(JSON.stringify(report));
}

main();
