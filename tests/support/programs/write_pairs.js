// Sends pairs of concurrent writes in one session, and prints their error codes.
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

const [uri, optionsText] = process.argv.slice(2);
const { hasIdleTimeout } = JSON.parse(optionsText);

async function runWritePairs(client) {
  const session = client.startSession();
  const errorCodes = [];
  const incrementCount = (database) =>
    client
      .db(database)
      .collection("counters")
      .updateOne({ _id: 1 }, { $inc: { count: 1 } }, { session, upsert: true })
      .catch((error) => errorCodes.push(error.code ?? error.message));
  for (let index = 0; index < 20; index += 1) {
    await Promise.all([incrementCount("user_a"), incrementCount("user_b")]);
    await sleep(hasIdleTimeout && index === 3 ? 1500 : 20);
  }
  return errorCodes;
}

async function runScenario() {
  const client = await MongoClient.connect(uri, { maxIdleTimeMS: 1000 });
  console.log(JSON.stringify(await runWritePairs(client)));
  await client.close();
}

runScenario();
