// Runs one scenario of session_registry.py, and prints its report as JSON.
// Usage: node session_registry.js URI OPTIONS_JSON.
const mongoose = require("mongoose");

const { scenario, ...clientOptions } = JSON.parse(process.argv[3]);
const connection = mongoose.createConnection(process.argv[2], { dbName: "user_a", ...clientOptions });
const Entry = connection.model("Entry", new mongoose.Schema({ value: Number }, { autoCreate: false, autoIndex: false }));

function captureStatus(promise) {
  return promise.then(
    () => "ok",
    (error) => error.code ?? error.name,
  );
}

const scenarios = {
  async commitInserts() {
    const commitInsert = async (session) => {
      session.startTransaction();
      await Entry.create([{ value: 0 }], { session });
      await session.commitTransaction();
    };
    const statuses = [];
    while (statuses.length < 10) statuses.push(await captureStatus(connection.getClient().withSession(commitInsert)));
    return statuses;
  },

  async saveWithConflict() {
    const [savedEntry, readEntry] = await Entry.insertMany([{ value: 0 }, { value: 0 }]);
    const session = await connection.startSession();
    let attemptCount = 0;
    savedEntry.value = 1;
    const saveEntry = async () => {
      await Entry.findById(readEntry._id).session(session);
      await savedEntry.save({ session });
      if (attemptCount++ === 0) await Entry.updateOne({ _id: readEntry._id }, { $inc: { value: 1 } });
    };
    const status = await captureStatus(session.withTransaction(saveEntry));
    return { status, value: (await Entry.findById(savedEntry._id)).value };
  },
};

async function main() {
  await connection.asPromise();
  console.log(JSON.stringify(await scenarios[scenario]()));
  await connection.close();
}

main();
