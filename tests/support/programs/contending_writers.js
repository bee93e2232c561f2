// Usage: node contending_writers.js URI DATABASE PATTERN PLAIN_WRITERS EARLY_WRITERS DURATION_MS
// Each writer repeats a transaction on shared counters, and runs it again at once after a conflict. An early writer names
// a library that gets its conflicts at the statement. Prints the totals of both kinds as JSON.
const { MongoClient } = require("mongodb");

const [uri, databaseName, pattern, plainCount, earlyCount, durationMs] = process.argv.slice(2);
const WRITE_CONFLICT = 112;
/** The counters of the `transfer` pattern. The others use only counter 0. */
const COUNTER_COUNT = 8;

async function insertEntry(database, session) {
  await database.collection("entries").insertOne({}, { session });
}

async function incrementCounter(database, session) {
  await database.collection("counters").updateOne({ _id: 0 }, { $inc: { count: 1 } }, { session });
}

async function rewriteCounter(database, session, _id = 0) {
  const counters = database.collection("counters");
  const { count } = await counters.findOne({ _id }, { session });
  await counters.updateOne({ _id }, { $set: { count: count + 1 } }, { session });
}

/** Two such steps can deadlock, because the second reads its counter after a write. */
function rewriteRandomCounter(database, session) {
  return rewriteCounter(database, session, Math.floor(Math.random() * COUNTER_COUNT));
}

/** Each step of a pattern ends with a write. */
const PATTERNS = {
  append: [insertEntry, incrementCounter],
  rmw: [rewriteCounter],
  insertAndRmw: [insertEntry, rewriteCounter],
  transfer: [rewriteRandomCounter, rewriteRandomCounter],
};

/** Returns whether the transaction has committed. */
async function runAttempt(database, session, totals) {
  let failureName = "firstWriteErrorCount";
  totals.attemptCount++;
  session.startTransaction();
  try {
    for (const runStep of PATTERNS[pattern]) {
      await runStep(database, session);
      failureName = "laterStatementErrorCount";
    }
    failureName = "commitErrorCount";
    await session.commitTransaction();
    return true;
  } catch (error) {
    if (error.code !== WRITE_CONFLICT) throw error;
    totals[failureName]++;
    if (session.inTransaction()) await session.abortTransaction();
    return false;
  }
}

async function runWriter(client, totals, endTime) {
  const session = client.startSession();
  while (performance.now() < endTime) {
    const startTime = performance.now();
    while (!(await runAttempt(client.db(databaseName), session, totals)));
    totals.commitCount++;
    totals.maxLatencyMs = Math.max(totals.maxLatencyMs, Math.round(performance.now() - startTime));
  }
  await session.endSession();
}

async function connectClient(writerCount, options) {
  const client = new MongoClient(uri, { ...options, maxPoolSize: writerCount + 1, maxConnecting: 16 });
  const pingServer = () => client.db(databaseName).collection("counters").findOne();
  // Each round opens more connections, so that no writer waits for a login inside a transaction.
  for (let round = 0; round < 20; round++) await Promise.all(Array.from({ length: writerCount }, pingServer));
  return client;
}

async function runWriters(client, writerCount, endTime) {
  const errorCounts = { firstWriteErrorCount: 0, laterStatementErrorCount: 0, commitErrorCount: 0 };
  const totals = { commitCount: 0, attemptCount: 0, ...errorCounts, maxLatencyMs: 0 };
  await Promise.all(Array.from({ length: writerCount }, () => runWriter(client, totals, endTime)));
  await client.close();
  return totals;
}

async function runAllWriters() {
  const plainClient = await connectClient(Number(plainCount), {});
  const driverInfo = { name: "MikroORM|stateless-callbacks" };
  const earlyClient = await connectClient(Number(earlyCount), { driverInfo });
  const endTime = performance.now() + Number(durationMs);
  const [plain, early] = await Promise.all([
    runWriters(plainClient, Number(plainCount), endTime),
    runWriters(earlyClient, Number(earlyCount), endTime),
  ]);
  console.log(JSON.stringify({ plain, early }));
}

runAllWriters();
