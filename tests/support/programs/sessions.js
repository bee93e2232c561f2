// Runs one scenario of sessions.py, and prints its report as JSON. Usage: node sessions.js URI OPTIONS_JSON.
const { setTimeout: sleep } = require("node:timers/promises");
const mongoose = require("mongoose");

const options = JSON.parse(process.argv[3]);
const connection = mongoose.createConnection(process.argv[2], { dbName: "user_a" });
const schema = new mongoose.Schema({ _id: Number, value: Number }, { autoCreate: false, autoIndex: false });
const [Entry, Counter] = ["Entry", "Counter"].map((name) => connection.model(name, schema));
const report = { acknowledgedCount: 0, callbackCount: 0, lostCount: 0, errors: {} };

async function recordOutcome(promise) {
  try {
    await promise;
    report.acknowledgedCount++;
    return true;
  } catch (error) {
    report.errors[error.code ?? error.name] = (report.errors[error.code ?? error.name] ?? 0) + 1;
    report.lastMessage = error.message.slice(0, 130);
    return false;
  }
}

async function runTransaction(callback) {
  const session = await connection.startSession();
  const runCallback = () => {
    report.callbackCount++;
    return callback(session);
  };
  return recordOutcome(session.withTransaction(runCallback).finally(() => session.endSession()));
}

const buildArray = (length, buildElement) => Array.from({ length }, (_, index) => buildElement(index));
const createEntries = (count) => Entry.insertMany(buildArray(count, (_id) => ({ _id, value: 0 })));

async function runWorkers(taskCount, runTask) {
  let nextIndex = 0;
  const runWorker = async () => {
    while (nextIndex < taskCount) await runTask(nextIndex++);
  };
  await Promise.all(buildArray(options.workerCount ?? 1, runWorker));
}

const scenarios = {
  async saveInParallel() {
    await createEntries(200);
    await runWorkers(100, async (index) => {
      const filter = { _id: [2 * index, 2 * index + 1] };
      const entries = await Entry.find(filter);
      const isAcknowledged = await runTransaction(async (session) => {
        for (const entry of entries) entry.value = 1;
        await Promise.all(entries.map((entry) => entry.save({ session })));
      });
      if (isAcknowledged && (await Entry.exists({ ...filter, value: 0 }))) report.lostCount++;
    });
  },

  async saveInBulk() {
    await createEntries(1);
    const [entries, counters] = [await Entry.find(), [new Counter({ _id: 0, value: 1 })]];
    const isAcknowledged = await runTransaction(async (session) => {
      entries[0].value = 1;
      await Entry.bulkSave(entries, { session });
      await Counter.bulkSave(counters, { session });
      if (options.hasOtherWriter && report.callbackCount === 1) await Entry.updateOne({ _id: 0 }, { value: 1 });
      if (options.targetRegion && report.callbackCount === 1) {
        await connection.db.admin().command({ moveDatabase: "user_a", toRegion: options.targetRegion });
      }
    });
    if (isAcknowledged) report.lostCount = (await Entry.countDocuments({ value: 0 })) + 1 - (await Counter.countDocuments());
  },

  async claimEntries() {
    await createEntries(200);
    await runWorkers(200, () =>
      runTransaction(async (session) => {
        const entry = await Entry.findOne({ value: 0 }).session(session);
        await entry.set({ value: 1 }).save();
      }),
    );
  },

  async retryWithNewSession() {
    await Promise.all([createEntries(200), Counter.create({ _id: 0, value: 0 })]);
    async function publishEntry(index) {
      for (let attemptCount = 1; ; attemptCount++) {
        const session = await connection.startSession();
        try {
          report.callbackCount++;
          session.startTransaction();
          const counter = await Counter.findById(0).session(session);
          await counter.set({ value: counter.value + 1 }).save();
          await Entry.updateOne({ _id: index }, { value: 1 }, { session });
          return await session.commitTransaction();
        } catch (error) {
          if (!error.hasErrorLabel?.("TransientTransactionError") || attemptCount === 200) throw error;
        } finally {
          await session.endSession();
        }
        await sleep(10);
      }
    }
    await runWorkers(200, (index) => recordOutcome(publishEntry(index)));
  },

  async runUnrelatedTransaction() {
    await createEntries(1);
    const session = await connection.startSession();
    session.startTransaction();
    const entry = await Entry.findById(0).session(session);
    await entry.set({ value: entry.value + 1 }).save();
    if (options.hasOtherWriter) await Entry.updateOne({ _id: 0 }, { value: 5 });
    await session.commitTransaction().catch((error) => (report.firstCode = error.code));
    await session.endSession();
    await runTransaction((session) => Counter.create([{ _id: 0, value: 1 }], { session }));
  },

  async insertDuringMove() {
    await runTransaction(async (session) => {
      await Entry.insertMany([{ _id: 0 }, { _id: 1 }], { session });
      await connection.db.admin().command({ moveDatabase: "user_a", toRegion: options.targetRegion });
    });
  },

  async incrementInOneSession() {
    await createEntries(1);
    const session = await connection.startSession();
    const increment = () => recordOutcome(Entry.collection.updateOne({ _id: 0 }, { $inc: { value: 1 } }, { session }));
    await Promise.all(buildArray(options.writeCount, increment));
    report.storedValue = (await Entry.findById(0)).value;
    report.lostCount = Math.max(0, report.acknowledgedCount - report.storedValue);
  },

  async storeLiveObject() {
    await createEntries(1);
    const progress = { tickCount: 0 };
    const timer = setInterval(() => (progress.tickCount += options.tickIncrement), 1);
    await recordOutcome(Entry.collection.updateOne({ _id: 0 }, { $set: { progress }, $inc: { value: 1 } }));
    clearInterval(timer);
    report.storedValue = (await Entry.findById(0)).value;
  },

  async incrementOnce() {
    await createEntries(1);
    await runTransaction(async (session) => {
      const entry = await Entry.findById(0).session(session);
      await entry.set({ value: entry.value + 1 }).save();
    });
    report.storedValue = (await Entry.findById(0)).value;
  },
};

async function main() {
  await connection.asPromise();
  await scenarios[options.scenario]();
  await connection.close();
  console.log(JSON.stringify(report));
}

main();
