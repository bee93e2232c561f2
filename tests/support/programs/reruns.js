// Runs one scenario of reruns.py, and prints its report as JSON. Usage: node reruns.js URI OPTIONS_JSON.
const { setTimeout: sleep } = require("node:timers/promises");
const mongoose = require("mongoose");

const options = JSON.parse(process.argv[3]);
const connection = mongoose.createConnection(process.argv[2], { dbName: "user_a" });
const fields = { _id: Number, value: Number, viewCount: Number };
const Entry = connection.model("Entry", new mongoose.Schema(fields, { autoCreate: false, autoIndex: false }));
const report = { acknowledgedCount: 0, storedCount: 0, attemptCount: 0, errors: [] };

async function recordOutcome(promise) {
  try {
    await promise;
    report.acknowledgedCount++;
  } catch (error) {
    if (!(error instanceof mongoose.mongo.MongoError)) throw error;
    report.errors.push([error.code ?? error.name, ...error.errorLabels]);
  }
}

async function saveEntry(session, id) {
  const entry = await Entry.findById(id).session(session);
  await entry.set({ value: 1 }).save({ session });
}

const scenarios = {
  async saveOuterDocument(session) {
    const entry = (await Entry.findById(0)).set({ value: 1 });
    const callback = async () => {
      const isFirst = report.attemptCount++ === 0;
      await Entry.findById(1).session(session);
      await entry.save({ session });
      if (isFirst) await Entry.updateOne({ _id: 1 }, { $inc: { viewCount: 1 } });
    };
    await recordOutcome(session.withTransaction(callback));
  },

  async saveAfterRollback(session) {
    const rollback = new Error("the application aborts the transaction");
    const callback = async () => {
      await saveEntry(session, 0);
      // Other requests of the process enlarge the pool.
      for (let round = 0; round < 2; round++) {
        await Promise.all(Array.from({ length: options.concurrentReadCount }, () => Entry.findById(2)));
        await sleep(200);
      }
      throw rollback;
    };
    await session.withTransaction(callback).catch((error) => error === rollback || Promise.reject(error));
    await recordOutcome(session.withTransaction(() => saveEntry(session, 1)));
  },

  async claimAfterConflict(firstSession) {
    const claimEntry = async (session) => {
      const entry = await Entry.findById(0).session(session);
      if (!entry.value) await entry.set({ value: 1 }).save({ session });
    };
    firstSession.startTransaction();
    await claimEntry(firstSession);
    if (options.hasConflict) await Entry.updateOne({ _id: 0 }, { value: 1 });
    await firstSession.commitTransaction().catch((error) => error.code === 112 || Promise.reject(error));
    await firstSession.endSession();
    await recordOutcome(connection.transaction(claimEntry));
  },
};

async function main() {
  await connection.asPromise();
  await Entry.insertMany([0, 1, 2].map((_id) => ({ _id, value: 0 })));
  await scenarios[options.scenario](await connection.startSession());
  for (const entry of await Entry.find()) report.storedCount += entry.value;
  await connection.close();
  console.log(JSON.stringify(report));
}

main();
