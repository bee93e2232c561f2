// Usage: node paced_requests.js URI DATABASE. Starts 100 requests per second until its input ends. Its only retry is in `labelQueueError`.
// Prints "ready" after a warm-up, and then the count of each outcome as JSON.
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

const [uri, databaseName] = process.argv.slice(2);
const REQUEST_INTERVAL_MS = 10;
const WARMUP_REQUEST_COUNT = 100;

let poolClearCount = 0;

/**
 * Adds the label that the driver omits if error 91 clears the pool while `sendStatement` waits for a connection. The
 * length of that queue depends on the client's CPU. A pool that was already paused, or has another cause, gets no label.
 */
async function labelQueueError(sendStatement) {
  const previousCount = poolClearCount;
  try {
    await sendStatement();
  } catch (error) {
    if (error.name === "MongoPoolClearedError" && error.cause?.code === 91 && poolClearCount > previousCount) {
      error.addErrorLabel("TransientTransactionError");
    }
    throw error;
  }
}

/** Sends a read, a retryable write or a transaction, depending on `index`. Returns "ok" or the error code. */
async function sendRequest(client, index) {
  const entries = client.db(databaseName).collection("entries");
  const runTransaction = async (session) => {
    await labelQueueError(() => entries.findOne({ _id: index }, { session }));
    await labelQueueError(() => entries.insertOne({ _id: index }, { session }));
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
  client.on("connectionPoolCleared", () => poolClearCount++);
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
