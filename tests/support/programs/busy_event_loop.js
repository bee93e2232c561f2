// Usage: busy_event_loop.js URI OPTIONS. Kills the front `processId` while the event loop is blocked, and prints how the reads
// of several clients have ended as JSON. With `isTrigger`, one read starts in each of the next iterations. Otherwise all start later.
const { setImmediate, setTimeout } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

const [uri, optionsText] = process.argv.slice(2);
const { isTrigger, processId } = JSON.parse(optionsText);
const CLIENT_COUNT = 6;
const READ_TIMEOUT_MS = 8000;

async function main() {
  const collections = [];
  for (let index = 0; index < CLIENT_COUNT; index++) {
    const client = await new MongoClient(uri, { serverSelectionTimeoutMS: 1000, socketTimeoutMS: 1000 }).connect();
    collections.push(client.db("user_a").collection("entries"));
    await collections[index].findOne();
  }
  await setImmediate();
  process.kill(processId, "SIGKILL");
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1000);
  if (!isTrigger) await setTimeout(500);
  const reads = [];
  for (const collection of collections) {
    const read = collection.findOne().then(
      () => "ok",
      (error) => error.name,
    );
    reads.push(Promise.race([read, setTimeout(READ_TIMEOUT_MS, "pending")]));
    await setImmediate();
  }
  console.log(JSON.stringify(await Promise.all(reads)));
  process.exit(0);
}

main();
