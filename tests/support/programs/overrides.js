// Runs one scenario of overrides.py, and prints its report as JSON. Usage: node overrides.js URI OPTIONS_JSON.
const mongoose = require("mongoose");

const options = JSON.parse(process.argv[3]);
const connection = mongoose.createConnection(process.argv[2], { dbName: "user_a" });
const schema = new mongoose.Schema({ _id: Number, value: Number }, { autoCreate: false, autoIndex: false });
const report = { acknowledgedCount: 0, storedCount: 0, attemptCount: 0, errors: [] };
const ENTRY_COUNT = 16;

schema.post("save", async function () {
  if (options.scenario !== "saveWithHook") return;
  if (options.hasMove && report.attemptCount === 1) {
    await connection.db.admin().command({ moveDatabase: "user_a", toRegion: "eu-west" });
  }
  await connection.collection("drafts").deleteMany({ entry: this._id }, { session: this.$session() });
});
const Entry = connection.model("Entry", schema);

async function recordOutcome(promise) {
  try {
    await promise;
    report.acknowledgedCount++;
  } catch (error) {
    if (!(error instanceof mongoose.mongo.MongoError)) throw error;
    report.errors.push(error.code ?? error.name);
  }
}

const scenarios = {
  async saveWithHook([entry]) {
    const session = await connection.startSession();
    entry.set({ value: 1 }).$session(session);
    const callback = async () => {
      report.attemptCount++;
      if (entry.isModified()) await entry.save();
    };
    await recordOutcome(session.withTransaction(callback));
    report.storedCount = await Entry.countDocuments({ value: 1 });
  },

  // The proxy recognizes each step by the name of the collection.
  async saveAfterReset(entries) {
    const readCollection = (name, session) => connection.collection(name).findOne({}, { session });
    const sessions = await Promise.all(entries.map(() => connection.startSession()));
    for (const session of sessions) await session.withTransaction(() => readCollection("settings", session));
    await readCollection("cut_link");
    let savedCount = 0;
    let resolveSaves;
    const healing = new Promise((resolve) => (resolveSaves = resolve)).then(() => readCollection("heal_link"));
    const runTransaction = (session, index) => {
      let attemptCount = 0;
      return session.withTransaction(async () => {
        report.attemptCount++;
        await readCollection("settings", session);
        await entries[index].set({ value: 1 }).save({ session });
        if (attemptCount++) return;
        if (++savedCount === ENTRY_COUNT) resolveSaves();
        await (index ? outcomes[index - 1] : healing);
        await readCollection("reset_connection", session);
      });
    };
    const outcomes = sessions.map(runTransaction).map(recordOutcome);
    await Promise.all(outcomes);
    report.storedCount = await Entry.countDocuments({ value: 1 });
  },
};

async function main() {
  await connection.asPromise();
  const entries = await Entry.insertMany(Array.from({ length: ENTRY_COUNT }, (_, _id) => ({ _id, value: 0 })));
  await scenarios[options.scenario](entries);
  await connection.close();
  console.log(JSON.stringify(report));
}

main();
