// Runs one scenario of session_registry.py, and prints its report as JSON.
// Usage: node session_registry.js URI OPTIONS_JSON.
const { once } = require("node:events");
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

  // Waits for a line on stdin, and returns the ids of the transfers that commit after it.
  async runTransfers() {
    const [client, entries, ids] = [connection.getClient(), connection.db.collection("entries"), [...Array(40).keys()]];
    const runTransactions = (callback) =>
      Promise.allSettled(ids.map((id) => client.withSession((session) => session.withTransaction(() => callback(id, session)))));
    // Opens connections to both fronts.
    for (let round = 0; round < 5; round++) await Promise.all([...ids, ...ids].map(() => entries.findOne()));
    await runTransactions((_, session) => entries.findOne({}, { session }));
    console.log("connected");
    await once(process.stdin, "data");
    const results = await runTransactions((id, session) =>
      Promise.all(["debit", "credit"].map((side) => entries.insertOne({ transfer_id: id, side }, { session }))),
    );
    return ids.filter((id) => results[id].status === "fulfilled");
  },
};

async function main() {
  await connection.asPromise();
  console.log(JSON.stringify(await scenarios[scenario]()));
  await connection.close();
}

main();
