// Runs one scenario of repeated_writes.py, and prints its report.
const { setTimeout: sleep } = require("node:timers/promises");
const mongoose = require("mongoose");

const [uri, optionsText] = process.argv.slice(2);
const { siblingDatabase, siblingDelayMs } = JSON.parse(optionsText);

async function runSiblingWrites(client) {
  const session = client.startSession();
  const incrementCount = (database, comment) =>
    client
      .db(database)
      .collection("counters")
      .updateOne({ _id: comment }, { $inc: { count: 1 } }, { session, comment, upsert: true })
      .then(
        () => "ok",
        (error) => error.code ?? error.message,
      );
  const sibling = sleep(siblingDelayMs).then(() => incrementCount(siblingDatabase, "sibling"));
  return Promise.all([incrementCount("user_a", "first"), sibling]);
}

async function runScenario() {
  const connection = await mongoose.createConnection(uri, { dbName: "user_a" }).asPromise();
  const report = await runSiblingWrites(connection.getClient());
  console.log(JSON.stringify(report));
  await connection.close();
}

runScenario();
