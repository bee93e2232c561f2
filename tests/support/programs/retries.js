// Runs one scenario of retries.py, and prints its report as JSON. Usage: node retries.js URI OPTIONS_JSON.
const { setTimeout: sleep } = require("node:timers/promises");
const mongoose = require("mongoose");

const options = JSON.parse(process.argv[3]);
const connection = mongoose.createConnection(process.argv[2], { dbName: "user_a" });
const fields = { _id: Number, value: Number, viewCount: Number };
const Entry = connection.model("Entry", new mongoose.Schema(fields, { autoCreate: false, autoIndex: false }));
const report = { acknowledgedCount: 0, storedCount: 0, attemptCount: 0, errors: {} };

async function recordOutcome(promise) {
  try {
    await promise;
    report.acknowledgedCount++;
  } catch (error) {
    if (!(error instanceof mongoose.mongo.MongoError)) throw error;
    report.errors[error.code ?? error.name] = (report.errors[error.code ?? error.name] ?? 0) + 1;
  }
}

// Returns a transaction callback that saves `entry` with value 1. With `hasConflict`, its first attempt conflicts.
function buildSaveCallback(entry) {
  let attemptCount = 0;
  entry.value = 1;
  return async (session) => {
    report.attemptCount++;
    if (options.skipsUnmodified && !entry.isModified()) return;
    await Entry.findById(-1).session(session);
    await entry.save({ session });
    if (attemptCount++ === 0 && options.hasConflict) await Entry.updateOne({ _id: -1 }, { $inc: { viewCount: 1 } });
  };
}

async function runAttempt(session, callback) {
  session.startTransaction();
  await callback(session);
  await session.commitTransaction();
}

function retryTransientError(promise, retry) {
  return promise.catch((error) => (error.hasErrorLabel?.("TransientTransactionError") ? retry() : Promise.reject(error)));
}

const scenarios = {
  async saveWithTransaction() {
    const callback = buildSaveCallback(await Entry.findById(0));
    const session = await connection.startSession({ causalConsistency: options.causalConsistency });
    await recordOutcome(session.withTransaction(callback));
  },

  async saveWithManualRetry() {
    const callback = buildSaveCallback(await Entry.findById(0));
    const session = await connection.startSession();
    const retry = async () => {
      if (options.usesNewSession) await session.endSession();
      await runAttempt(options.usesNewSession ? await connection.startSession() : session, callback);
    };
    await recordOutcome(retryTransientError(runAttempt(session, callback), retry));
  },

  async saveWithBackoff() {
    const callback = buildSaveCallback(await Entry.findById(0));
    const session = await connection.startSession();
    const retry = async () => {
      await sleep(2000);
      await Entry.exists({ _id: 0 }).session(options.readsInSession ? session : null);
      await runAttempt(session, callback);
    };
    await recordOutcome(retryTransientError(runAttempt(session, callback), retry));
  },

  async saveRepeatedly() {
    for (let _id = 1, endTime = Date.now() + 4000; Date.now() < endTime; _id++) {
      await Entry.create({ _id, value: 0 });
      const session = await connection.startSession();
      const entry = await Entry.findById(_id).session(options.loadsInSession ? session : null);
      await recordOutcome(session.withTransaction(buildSaveCallback(entry)));
      await session.endSession();
    }
  },

  async runUnrelatedTransaction() {
    const session = await connection.startSession();
    const saveEntry = async () => buildSaveCallback(await Entry.findById(0).session(session))(session);
    await retryTransientError(runAttempt(session, saveEntry), () => {});
    await recordOutcome(session.withTransaction(() => Entry.create([{ _id: 1, value: 1 }], { session })));
  },

  async incrementDuringMove() {
    const callback = async (session) => {
      report.attemptCount++;
      await Entry.updateOne({ _id: 0 }, { $inc: { value: 1 } }, { session });
      await connection.db.admin().command({ moveDatabase: "user_a", toRegion: options.targetRegion });
      return Entry.findById(0).session(session);
    };
    await recordOutcome(connection.transaction(callback));
  },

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
