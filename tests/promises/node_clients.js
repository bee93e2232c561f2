// Records the operations of `data_clients.py`, and a watcher of `stream_clients.py`, with the stock Node.js driver.
// Each client has both fronts of its region, and runs its transactions in `withTransaction`.
// Usage: node node_clients.js DIRECTORY WATCHER_INDEX. HEARTHDB_REGION_URIS is a JSON object with each region's
// connection string. The end of stdin stops the clients.

import { randomInt } from "node:crypto";
import { appendFileSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { MongoClient, MongoError, MongoServerError } from "mongodb";

// These equal the constants of `history.py` and `data_clients.py`.
const [OK, NO_REPLY, NOT_SENT] = [0, -1, -2];
const GROUP_DURATION_S = 2;
const KEYS_PER_GROUP = 4;
const MAX_CLIENT_COUNT = 1000;
// The PyMongo clients have the indexes below this one.
const FIRST_CLIENT_INDEX = 500;
const SOCKET_TIMEOUT_S = 40;
const MAX_THINK_TIME_MS = 200;
const MAX_WATCH_DURATION_S = 10;

/** @typedef {import("mongodb").Document} Document */

const [directory, watcherIndex] = process.argv.slice(2);
const regionUris = JSON.parse(process.env.HEARTHDB_REGION_URIS ?? "");
const plan = JSON.parse(readFileSync(`${directory}/plan.jsonl`, "utf8"));
let isStopping = false;
process.stdin.on("end", () => (isStopping = true)).resume();

/** The list to which the requests of each session are appended. @type {Map<string, Document[]>} */
const sessionRequests = new Map();

/** Returns the time of the clock that Python's `time.monotonic` reads. */
function getTime() {
  return Number(process.hrtime.bigint()) / 1e9;
}

/** @param {string} type @param {Document} record */
function appendRecord(type, record) {
  appendFileSync(`${directory}/${type}.jsonl`, `${JSON.stringify(record)}\n`);
}

/** Returns a client that records each command of a session, the driver's own retries included. @param {string} uri */
function connectClient(uri) {
  const timeouts = { serverSelectionTimeoutMS: 2000, socketTimeoutMS: SOCKET_TIMEOUT_S * 1000 };
  const client = new MongoClient(uri, { monitorCommands: true, ...timeouts });
  /** @type {Map<number, Document>} */
  const pendingRequests = new Map();
  /** @param {number} requestId @param {Document} reply @param {Document} error */
  const recordReply = (requestId, reply, error) => {
    const fields = { code: error.code ?? NO_REPLY, message: error.errmsg ?? "", labels: reply.errorLabels ?? [] };
    Object.assign(pendingRequests.get(requestId) ?? {}, fields, { end_s: getTime(), home_region: reply.homeRegion });
    pendingRequests.delete(requestId);
  };
  client.on("commandStarted", ({ command, commandName, requestId, address }) => {
    const time = getTime();
    const request = { command: commandName, start_s: time, end_s: time, code: NO_REPLY, front: address };
    pendingRequests.set(requestId, Object.assign(request, { starts_transaction: "startTransaction" in command }));
    sessionRequests.get(command.lsid?.id.toString("hex"))?.push(request);
  });
  client.on("commandSucceeded", (event) => {
    const reply = /** @type {Document} */ (event.reply);
    recordReply(event.requestId, reply, reply.writeErrors?.[0] ?? reply.writeConcernError ?? { code: OK });
  });
  client.on("commandFailed", ({ requestId, failure }) => {
    const reply = failure instanceof MongoServerError ? failure.errorResponse : { errmsg: failure.message };
    recordReply(requestId, reply, reply);
  });
  return client;
}

/** The guarantees need no causal consistency, so the driver must not help with it. @param {MongoClient} client */
function startSession(client) {
  return client.startSession({ causalConsistency: false });
}

/** Returns the list of the session's requests from now on. @param {import("mongodb").ClientSession} session */
function captureRequests(session) {
  /** @type {Document[]} */
  const requests = [];
  sessionRequests.set(session.id?.id.toString("hex") ?? "", requests);
  return requests;
}

/**
 * Returns "hung" if a request outlasts the socket timeout, as when the driver waits to write to a closed socket.
 * The action then never ends, so the caller must abandon its session. Rethrows all but the driver's errors.
 * @param {() => Document[]} listRequests
 * @param {() => Promise<unknown>} action
 * @returns {Promise<"succeeded" | "failed" | "hung">}
 */
function runAction(listRequests, action) {
  return new Promise((resolve, reject) => {
    const timer = setInterval(() => {
      const request = listRequests().find((each) => each.end_s === each.start_s);
      if (!request || getTime() < request.start_s + SOCKET_TIMEOUT_S + 5) return;
      console.log(`the Node.js driver has not ended a request: ${JSON.stringify(request)}`);
      clearInterval(timer);
      resolve("hung");
    }, 1000);
    action()
      .then(() => resolve("succeeded"))
      // The driver passes on the socket's own error if it writes after the front has closed the connection.
      .catch((error) => (error instanceof MongoError || error.code === "EPIPE" ? resolve("failed") : reject(error)))
      .finally(() => clearInterval(timer));
  });
}

/** Returns the request that stands for a failure to connect or log in. @param {number} startTime */
function buildConnectRequest(startTime) {
  return { command: "connect", start_s: startTime, end_s: getTime(), code: NOT_SENT };
}

/** One session on one database. */
class DataClient {
  /** @param {number} index @param {string} region @param {import("mongodb").Db} database */
  constructor(index, region, database) {
    this.region = region;
    this.database = database;
    this.options = { session: startSession(database.client) };
    this.nextId = index;
    /** @type {Document | undefined} */
    this.operation = undefined;
    this.startTime = 0;
    this.group = 0;
    /** The keys of `group` that the operation has not used yet. @type {string[]} */
    this.unusedKeys = [];
  }

  async runOperations() {
    while (!isStopping) {
      const action = () => (Math.random() < 0.7 ? this.runTransaction() : this.runCommand());
      const outcome = await runAction(() => this.operation?.requests ?? [], action);
      this.finishOperation(outcome === "succeeded");
      if (outcome === "hung") this.options = { session: startSession(this.database.client) };
      await sleep(randomInt(MAX_THINK_TIME_MS) + (outcome === "succeeded" ? 0 : 100));
    }
    await this.options.session.endSession();
  }

  /** @param {string} kind */
  startOperation(kind) {
    this.finishOperation(false);
    this.startTime = getTime();
    this.group = Math.floor((this.startTime - plan.start_s) / GROUP_DURATION_S);
    this.unusedKeys = Array.from({ length: KEYS_PER_GROUP }, (_, index) => `${this.group}/${index}`);
    const fields = { id: this.nextId, kind, region: this.region, database: this.database.databaseName };
    this.operation = { ...fields, driver: "node", statements: [], requests: captureRequests(this.options.session) };
    this.nextId += MAX_CLIENT_COUNT;
    return this.operation;
  }

  /** @param {boolean} hasSucceeded */
  finishOperation(hasSucceeded) {
    if (!this.operation) return;
    if (this.operation.requests.length === 0) this.operation.requests.push(buildConnectRequest(this.startTime));
    appendRecord("operation", { ...this.operation, has_reported_success: hasSucceeded });
    this.operation = undefined;
  }

  async runCommand() {
    const methods = [this.appendValue, this.insertRow, this.readList, this.readRows];
    await methods[randomInt(methods.length)].call(this, this.startOperation("command"));
  }

  /** Each run of the callback is one operation. */
  async runTransaction() {
    await this.options.session.withTransaction(async () => {
      if (isStopping) throw new MongoError("the clients are stopping");
      const operation = this.startOperation("transaction");
      // These use different keys, so their order does not matter. Concurrent first statements can reach both fronts.
      const methods = [this.readList, this.readList, this.appendValue];
      if (Math.random() < 0.3) {
        const results = await Promise.allSettled(methods.map((method) => method.call(this, operation)));
        for (const result of results) if (result.status === "rejected") throw result.reason;
      } else {
        for (const method of methods.slice(randomInt(methods.length))) await method.call(this, operation);
      }
      for (const method of [this.readRows, this.insertRow]) if (Math.random() < 0.3) await method.call(this, operation);
      await this.database.collection("receipts").insertOne({ _id: operation.id }, this.options);
    });
  }

  takeKey() {
    return /** @type {any} */ (this.unusedKeys.splice(randomInt(this.unusedKeys.length), 1)[0]);
  }

  /** @param {Document} operation */
  async appendValue(operation) {
    const key = this.takeKey();
    operation.statements.push({ action: "append", group: this.group, keys: [key] });
    /** @type {Document} */
    const update = { $push: { values: operation.id }, $inc: { length: 1 }, $set: { group: this.group } };
    await this.database.collection("lists").updateOne({ _id: key }, update, { ...this.options, upsert: true });
  }

  /** @param {Document} operation */
  async readList(operation) {
    const key = this.takeKey();
    const list = await this.database.collection("lists").findOne({ _id: key }, this.options);
    const lists = list ? [[list._id, list.values]] : [];
    operation.statements.push({ action: "read_lists", group: this.group, keys: [key], lists });
  }

  /** The fields are those of `build_search_fields`. @param {Document} operation */
  async insertRow(operation) {
    const { group } = this;
    operation.statements.push({ action: "insert_row", group });
    const row = { _id: operation.id, group, words: `walking group${group}`, at: [group % 60, Math.floor(group / 60)] };
    await this.database.collection("rows").insertOne(row, this.options);
  }

  /** @param {Document} operation */
  async readRows(operation) {
    const cursor = this.database.collection("rows").find({ group: this.group }, { ...this.options, batchSize: 10 });
    const rows = (await cursor.toArray()).map((row) => row._id);
    operation.statements.push({ action: "read_rows", group: this.group, rows });
  }
}

/** Follows the counter of `stream_clients.py`, through changing regions. @param {[string, MongoClient][]} clients */
async function followStream(clients) {
  /** @type {unknown} */
  let token = null;
  while (!isStopping) {
    const [region, client] = clients[randomInt(clients.length)];
    const [database, session, startTime] = [client.db(`${plan.prefix}_streams`), startSession(client), getTime()];
    const requests = captureRequests(session);
    /** @type {number[][]} */
    const events = [];
    const readEvents = async () => {
      token ??= (await database.collection("tokens").findOne({}, { session }))?.token;
      const stream = database.collection("counters").watch([], { resumeAfter: token, maxAwaitTimeMS: 200, session });
      try {
        const deadline = getTime() + Math.random() * MAX_WATCH_DURATION_S;
        while (getTime() < deadline && !isStopping) {
          const event = /** @type {Document | null} */ (await stream.tryNext());
          const commitTime = event?.clusterTime;
          if (event) events.push([event.updateDescription.updatedFields.count, commitTime.t, commitTime.i]);
          token = stream.resumeToken;
        }
      } finally {
        await stream.close();
      }
    };
    const outcome = await runAction(() => requests, readEvents);
    const lastRequest = requests.findLast(({ command }) => command !== "killCursors") ?? buildConnectRequest(startTime);
    const request = { ...lastRequest, start_s: startTime };
    const values = { watcher: Number(watcherIndex), token, events };
    const subject = database.databaseName;
    appendRecord("step", { workload: "streams", subject, action: "watch", region, request, values });
    await session.endSession();
    await sleep(outcome === "succeeded" ? 0 : 200);
  }
}

/** @type {[string, MongoClient][]} */
const clients = Object.entries(regionUris).map(([region, uri]) => [region, connectClient(uri)]);
const tasks = [followStream(clients)];
for (const [region, client] of clients) {
  const localNames = [0, 1].map((index) => `${plan.prefix}_${region}_${index}`);
  for (const name of [...localNames, ...plan.moving_databases.slice(0, 2)]) {
    tasks.push(new DataClient(FIRST_CLIENT_INDEX + tasks.length, region, client.db(name)).runOperations());
  }
}
await Promise.all(tasks);
await Promise.all(clients.map(([, client]) => client.close()));
