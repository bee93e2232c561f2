// Runs one scenario of sessions.py, and prints its report as JSON. Usage: node sessions.js URI OPTIONS_JSON.
const mongoose = require("mongoose");

const options = JSON.parse(process.argv[3]);
const connection = mongoose.createConnection(process.argv[2], { dbName: "user_a" });
const schema = new mongoose.Schema({ _id: Number, value: Number }, { autoCreate: false, autoIndex: false });
const Entry = connection.model("Entry", schema);
const report = { acknowledgedCount: 0, lostCount: 0, errors: {} };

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

const buildArray = (length, buildElement) => Array.from({ length }, (_, index) => buildElement(index));
const createEntries = (count) => Entry.insertMany(buildArray(count, (_id) => ({ _id, value: 0 })));

const scenarios = {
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
};

async function main() {
  await connection.asPromise();
  await scenarios[options.scenario]();
  await connection.close();
  console.log(JSON.stringify(report));
}

main();
