// Usage: node paced_requests.js URI DATABASE. Starts 100 requests per second until its input ends, without retries of its own.
// Prints "ready" after a warm-up, and then the count of each outcome as JSON.
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

const [uri, databaseName] = process.argv.slice(2);
const REQUEST_INTERVAL_MS = 10;
const WARMUP_REQUEST_COUNT = 100;

/** Sends a read, a retryable write or a transaction, depending on `index`. Returns "ok" or the error code. */
async function sendRequest(client, index) {
  const entries = client.db(databaseName).collection("entries");
  const runTransaction = async (session) => {
    await entries.findOne({ _id: index }, { session });
    await entries.insertOne({ _id: index }, { session });
  };
  try {
    if (index % 3 === 0) await entries.findOne({ _id: index });
    else if (index % 3 === 1) await entries.insertOne({ _id: index });
    else await client.withSession((session) => session.withTransaction(runTransaction));
    return "ok";
  } catch (error) {
    return String(error.code ?? error.name);
  }
}

async function runLoad() {
  const client = new MongoClient(uri);
  const requests = [];
  process.stdin.resume();
  while (!process.stdin.readableEnded) {
    if (requests.push(sendRequest(client, requests.length)) === WARMUP_REQUEST_COUNT) console.log("ready");
    await sleep(REQUEST_INTERVAL_MS);
  }
  const outcomeCounts = {};
  for (const outcome of await Promise.all(requests)) outcomeCounts[outcome] = (outcomeCounts[outcome] ?? 0) + 1;
  console.log(JSON.stringify(outcomeCounts));
  await client.close();
}

runLoad();
