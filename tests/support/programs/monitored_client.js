// Usage: node monitored_client.js URI DATABASE. Runs one transaction for each line of its input, and prints its status and the
// counts of the client's heartbeats as JSON.
const { createInterface } = require("node:readline");
const { MongoClient } = require("mongodb");

const [uri, databaseName] = process.argv.slice(2);

async function runTransactions() {
  const client = new MongoClient(uri);
  const counts = { awaited_count: 0, failed_count: 0 };
  client.on("serverHeartbeatSucceeded", (event) => (counts.awaited_count += event.awaited));
  client.on("serverHeartbeatFailed", () => counts.failed_count++);
  const entries = client.db(databaseName).collection("entries");
  const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
  while (!(await lines.next()).done) {
    const status = await client
      .withSession((session) => session.withTransaction(() => entries.insertOne({}, { session })))
      .then(() => "ok", String);
    console.log(JSON.stringify({ status, ...counts }));
  }
  await client.close();
}

runTransactions();
