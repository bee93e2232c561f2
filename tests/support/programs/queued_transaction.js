// Usage: queued_transaction.js URI OPTIONS. Runs a transaction beside a read that gets error 91, and prints the transaction's
// status as JSON. With `isTrigger`, the transaction waits for the pool's only connection. Otherwise it follows the read.
const { once } = require("node:events");
const { MongoClient } = require("mongodb");

const [uri, optionsText] = process.argv.slice(2);
const { isTrigger } = JSON.parse(optionsText);

async function main() {
  const client = await new MongoClient(uri, { maxPoolSize: 1, monitorCommands: true }).connect();
  const entries = client.db("user_a").collection("entries");
  const data = { failCommands: ["find"], errorCode: 91, blockConnection: true, blockTimeMS: 500 };
  await client.db("admin").command({ configureFailPoint: "failCommand", mode: { times: 1 }, data });
  const read = entries.findOne();
  await (isTrigger ? once(client, "commandStarted") : read);
  const status = await client
    .withSession((session) => session.withTransaction(() => entries.insertOne({}, { session })))
    .then(
      () => "ok",
      (error) => error.code ?? error.name,
    );
  console.log(JSON.stringify(status));
  process.exit(0);
}

main();
