// Usage: idle_transaction.js URI OPTIONS. Pauses the stores between two statements of `withTransaction`, and prints its
// status and attempt count as JSON. OPTIONS has `storePids`, `pauseMs` and `serverMonitoringMode`.
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

const [uri, optionsText] = process.argv.slice(2);
const { storePids, pauseMs, serverMonitoringMode } = JSON.parse(optionsText);
const RECOVERY_MS = 2000;

async function main() {
  const client = await new MongoClient(uri, { serverMonitoringMode }).connect();
  const entries = client.db("user_a").collection("entries");
  const session = client.startSession();
  let attemptCount = 0;
  const status = await session
    .withTransaction(async () => {
      await entries.insertOne({ _id: 1 }, { session });
      if (attemptCount++ === 0) {
        storePids.forEach((pid) => process.kill(pid, "SIGSTOP"));
        await sleep(pauseMs);
        storePids.forEach((pid) => process.kill(pid, "SIGCONT"));
        await sleep(RECOVERY_MS);
      }
      await entries.insertOne({ _id: 2 }, { session });
    })
    .then(
      () => "ok",
      (error) => `${error.name} with labels [${error.errorLabels}]: ${error.message}`,
    );
  console.log(JSON.stringify({ status, attemptCount }));
  process.exit(0);
}

main();
