// A Mongoose transaction is stored as if it had run once, or fails and stores nothing.
// REQUIRES_ALL_COMMITS, for an idle machine, permits no failure of a correct transaction.
// MONGOOSE_PACKAGE selects another version of Mongoose, such as the alias mongoose7@npm:mongoose@7.

import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { test } from "node:test";
import { connectClient, createDatabase, regions } from "./cluster.js";

/** @type {typeof import("mongoose").default} */
const mongoose = (await import(process.env.MONGOOSE_PACKAGE ?? "mongoose")).default;

/** @typedef {import("mongoose").ClientSession} Session */
/** @typedef {(order: any, session: Session) => unknown} Step */
/** @typedef {(session: Session) => Promise<unknown>} Callback */
/** @typedef {(connection: import("mongoose").Connection, callback: Callback) => Promise<unknown>} Runner */

const TRANSIENT_LABEL = "TransientTransactionError";
const PRIORITY_TIMEOUT_MS = 250;
const schemaOptions = { autoCreate: false, autoIndex: false };
const stockSchema = new mongoose.Schema({ _id: Number, count: Number }, schemaOptions);
const orderSchema = new mongoose.Schema(
  { _id: Number, state: String, total: Number, tags: [String], items: [{ _id: String, notes: [String] }] },
  schemaOptions,
);
const INITIAL_ORDER = { _id: 1, state: "new", total: 0, tags: ["a", "b", "c"], items: [{ _id: "x", notes: [] }] };

/** @type {Step} */
const save = (order, session) => order.save({ session });
/** @type {Step} */
const bulkSave = (order, session) => order.constructor.bulkSave([order], { session });
/** @type {Step} */
const unorderedBulkSave = (order, session) => order.constructor.bulkSave([order], { session, ordered: false });
/** @type {Step} */
const makeNew = (order) => Object.assign(order.set({ _id: 2 }), { isNew: true });
/** @type {Step} */
const query = (order, session) => order.constructor.find().session(session);
/** @type {Step} */
const insertEvent = (order, session) => order.db.collection("events").insertOne({}, { session });
/** @type {Step} */
const setState = (order) => order.set({ state: "paid" });
/** @type {Step} */
const push = (order) => order.tags.push("d");
/** @type {Step} */
const pop = (order) => order.tags.pop();
/** @type {Step} */
const unshift = (order) => order.tags.unshift("e");
/** @type {Step} */
const pullFirst = (order) => order.tags.pull(order.tags[0]);
/** @type {Step} */
const increment = (order) => order.$inc("total", 5);
/** @type {Step} */
const editItem = (order) => order.items[0].notes.push("f");
/** @type {Step} */
const pushItem = (order) => order.items.push({ _id: `item ${order.items.length}` });
/** @type {Step} */
const saveIfModified = (order, session) => order.isModified() && save(order, session);

/**
 * Each program changes an order that it has loaded before the transaction: with `before` outside the callback, and with
 * `steps` inside. The callback first reads and saves the stock, unless `stock` says otherwise.
 * @type {Record<string, {before?: Step[], steps: Step[], projection?: string, stock?: "read" | "unused"}>}
 */
const UNSAFE_PROGRAMS = {
  save: { steps: [setState, save] },
  bulkSave: { steps: [setState, bulkSave] },
  deletion: { steps: [(order, session) => order.deleteOne({ session })] },
  newDocument: { before: [makeNew], steps: [bulkSave] },
  earlierChange: { before: [setState], steps: [save], stock: "read" },
  conditionalSave: { before: [setState], steps: [saveIfModified], stock: "unused" },
  bulkSaveAsFirstWrite: { steps: [setState, bulkSave], stock: "read" },
  unorderedBulkSaveAsFirstWrite: { steps: [setState, unorderedBulkSave], stock: "read" },
  newDocumentAsFirstWrite: { before: [makeNew], steps: [bulkSave], stock: "read" },
  unorderedNewDocumentAsFirstWrite: { before: [makeNew], steps: [unorderedBulkSave], stock: "read" },
  onlyBulkSave: { steps: [setState, bulkSave], stock: "unused" },
  pushAsFirstWrite: { steps: [push, save], stock: "read" },
  pushAfterCountAsFirstWrite: { steps: [(order, session) => order.constructor.exists({}).session(session), push, save], stock: "read" },
  pushWithoutVersionAsFirstWrite: { steps: [push, save], projection: "tags", stock: "read" },
  popAsFirstWrite: { steps: [pop, save], stock: "read" },
  incrementAsFirstWrite: { steps: [increment, save], stock: "read" },
  pushAfterQueryAsFirstWrite: { steps: [query, push, save], stock: "read" },
  pushBeforeFirstWrite: { steps: [push, insertEvent, save], stock: "read" },
  popBeforeFirstWrite: { steps: [pop, insertEvent, save], stock: "read" },
  push: { steps: [push, save] },
  pushAfterEarlierPush: { before: [push], steps: [push, save] },
  pushAfterEarlierPull: { before: [pullFirst], steps: [push, save] },
  pushAfterEarlierUnshift: { before: [unshift], steps: [push, bulkSave] },
  pushWithoutVersion: { before: [push], steps: [push, save], projection: "tags" },
  pushAfterQuery: { steps: [query, push, save] },
  pushAfterSavedPull: { steps: [(order) => order.tags.includes("a") && order.tags.pull("a"), save, push, save] },
  pushToNestedArray: { before: [pushItem], steps: [editItem, save] },
  addToSet: { steps: [(order) => order.tags.addToSet(`tag ${order.tags.length}`), save] },
  pull: { before: [pullFirst], steps: [pullFirst, save] },
  pop: { steps: [pop, save] },
  popBeforeBulkSave: { steps: [pop, bulkSave] },
  popAndUnshift: { steps: [pop, unshift, save] },
  popAfterEarlierPop: { before: [pop], steps: [save, pop, save] },
  popInSecondSave: { steps: [query, setState, save, pop, save] },
  increment: { steps: [increment, save] },
  incrementAfterEarlierIncrement: { before: [increment], steps: [increment, save] },
  editBeforeTwoPushes: { steps: [editItem, pushItem, save, pushItem, save] },
  editAfterUnchangedSave: { steps: [save, editItem, pushItem, save] },
  elementBeforeBulkPush: { steps: [(order) => order.tags.set(0, "g"), bulkSave, push, bulkSave] },
};

// After a conflict at the first write, these must commit.
const RERUN_PROGRAM_NAMES = ["save", "bulkSave", "deletion", "newDocument", "earlierChange", "push", "pushAfterQuery", "addToSet", "increment"];
RERUN_PROGRAM_NAMES.push("bulkSaveAsFirstWrite", "unorderedBulkSaveAsFirstWrite", "newDocumentAsFirstWrite");

/**
 * Returns a runner with the core API, which repeats a transient failure in the session that `selectSession` returns.
 * @param {(connection: import("mongoose").Connection, session: Session) => Promise<Session>} selectSession
 * @returns {Runner}
 */
function buildManualRunner(selectSession) {
  return async (connection, callback) => {
    for (let session = await connection.startSession(); ; session = await selectSession(connection, session)) {
      try {
        session.startTransaction();
        await callback(session);
        return await session.commitTransaction();
      } catch (error) {
        if (session.inTransaction()) await session.abortTransaction();
        if (!(error instanceof mongoose.mongo.MongoError && error.hasErrorLabel(TRANSIENT_LABEL))) throw error;
      }
    }
  };
}

/** @type {Record<string, Runner>} */
const RUNNERS = {
  withTransaction: async (connection, callback) => (await connection.startSession()).withTransaction(callback),
  connectionTransaction: (connection, callback) => connection.transaction(callback),
  withoutCausalConsistency: async (connection, callback) =>
    (await connection.startSession({ causalConsistency: false })).withTransaction(callback),
  retryInNewSession: buildManualRunner((connection, session) =>
    session.endSession().then(() => connection.startSession()),
  ),
  retryAfterRead: buildManualRunner(async (connection, session) => {
    await connection.collection("orders").findOne({}, { session });
    return session;
  }),
};

/**
 * Returns the URI of a proxy that passes its connections to `frontCount` fronts in turn. It resets a connection instead
 * of forwarding a read of the collection `reset`.
 * @param {import("node:test").TestContext} context
 */
async function startProxy(context, frontCount = 1) {
  const [, prefix, addresses, suffix] = regions["us-east"].uri.match(/^(.*@)([^/]*)(.*)$/) ?? [];
  let connectionCount = 0;
  const server = net.createServer({ noDelay: true }, (client) => {
    const [host, port] = addresses.split(",")[connectionCount++ % frontCount].split(":");
    const front = net.connect({ host, port: Number(port), noDelay: true });
    client.on("data", (data) => (data.includes("\0reset\0") ? client.destroy() : front.write(data)));
    client.on("error", () => {}).on("close", () => front.destroy());
    front.on("error", () => client.destroy()).pipe(client);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return `${prefix}127.0.0.1:${/** @type {net.AddressInfo} */ (server.address()).port}${suffix}`;
}

/**
 * Runs `use` with a new connection to a database that has only the stock and `orders`.
 * @template T
 * @param {string} uri
 * @param {import("mongoose").ConnectOptions} options
 * @param {object[]} orders
 * @param {(connection: import("mongoose").Connection, Stock: any, Order: any) => Promise<T>} use
 */
async function useModels(uri, options, orders, use) {
  const connection = await mongoose.createConnection(uri, options).asPromise();
  try {
    const [Stock, Order] = [connection.model("Stock", stockSchema), connection.model("Order", orderSchema)];
    await Promise.all([Stock.replaceOne({ _id: 1 }, { count: 0 }, { upsert: true }), Order.deleteMany()]);
    await Order.insertMany(orders);
    return await use(connection, Stock, Order);
  } finally {
    await connection.close();
  }
}

/**
 * Returns the code of the transaction's error, if it has one, and what is stored afterwards.
 * @param {string} uri
 * @param {import("mongoose").ConnectOptions} options
 * @param {(typeof UNSAFE_PROGRAMS)[string]} program
 * @param {Runner} runTransaction
 * @param {string} fault It happens in the first attempt. All but `earlyConflict` follow the callback's writes.
 */
function runUnsafeProgram(uri, options, { before = [], steps, projection, stock: stockUse }, runTransaction, fault) {
  return useModels(uri, options, [INITIAL_ORDER], async (connection, Stock, Order) => {
    const readOrders = () => Order.find({}, "-__v").sort("_id").lean();
    const [initialOrders, order] = [await readOrders(), await Order.findById(1, projection)];
    before.forEach((step) => step(order, /** @type {any} */ (null)));
    let attemptCount = 0;
    const transaction = runTransaction(connection, async (session) => {
      const pendingFault = attemptCount++ === 0 && fault;
      const stock = stockUse !== "unused" && (await Stock.findById(1).session(session));
      if (pendingFault === "earlyConflict") await Stock.updateOne({}, { count: 10 });
      if (!stockUse) await stock.set({ count: stock.count + 1 }).save({ session });
      for (const step of steps) await step(order, session);
      if (pendingFault === "lateConflict") await Stock.updateOne({}, { count: 10 });
      if (pendingFault === "reset") await connection.collection("reset").findOne({}, { session });
      if (pendingFault === "move") await connection.db?.admin().command({ moveDatabase: options.dbName, toRegion: "eu-west" });
    });
    const errorCode = await transaction.then(
      () => null,
      (error) => error.code ?? error,
    );
    return { errorCode, initialOrders, orders: await readOrders() };
  });
}

test("a transaction that saves a document from outside its callback is never silently wrong", async (context) => {
  const [uri, client] = [await startProxy(context), connectClient(context, "us-east")];
  const programs = await Promise.all(
    Object.entries(UNSAFE_PROGRAMS).map(async ([name, program]) => {
      const dbName = await createDatabase(client, "us-east");
      const reference = await runUnsafeProgram(uri, { dbName }, program, RUNNERS.withTransaction, "none");
      assert.equal(reference.errorCode, null, name);
      assert.notDeepEqual(reference.orders, reference.initialOrders, name);
      return { name, program, dbName, expectedOrders: reference.orders };
    }),
  );
  // After a network error only the session object's time shows the rerun, so it needs that object and a statement.
  for (const [fault, runnerName, driverName] of [
    ["earlyConflict", "withTransaction"],
    ["earlyConflict", "connectionTransaction"],
    ...Object.keys(RUNNERS).map((runnerName) => ["lateConflict", runnerName]),
    ["lateConflict", "withTransaction", "journal-service"],
    ["reset", "withTransaction"],
    ["reset", "connectionTransaction"],
    ["reset", "retryAfterRead"],
    ["move", "withoutCausalConsistency"],
  ]) {
    await context.test([fault, runnerName, driverName].join(" "), async () => {
      const selectedPrograms = programs.filter(({ program }) => fault !== "reset" || program.stock !== "unused");
      const runs = selectedPrograms.map(async ({ name, program, dbName, expectedOrders }) => {
        const options = { dbName, ...(driverName && { driverInfo: { name: driverName } }) };
        const { errorCode, initialOrders, orders } = await runUnsafeProgram(uri, options, program, RUNNERS[runnerName], fault);
        const allowedCodes = fault === "earlyConflict" && RERUN_PROGRAM_NAMES.includes(name) ? [null] : [null, 112, 251];
        const isStoredOnce = JSON.stringify(orders) === JSON.stringify(errorCode ? initialOrders : expectedOrders);
        return allowedCodes.includes(errorCode) && isStoredOnce ? [] : [`${name}: ${errorCode}, ${JSON.stringify(orders)}`];
      });
      assert.deepEqual((await Promise.all(runs)).flat(), []);
    });
  }
});

test("concurrent saves through two fronts are both stored, or neither", async (context) => {
  const dbName = await createDatabase(connectClient(context, "us-east"), "us-east");
  const orders = Array.from({ length: 120 }, (_, index) => ({ ...INITIAL_ORDER, _id: index }));
  await useModels(await startProxy(context, 2), { dbName }, orders, async (connection, _, Order) => {
    const errorCodes = new Set();
    for (let id = 0; id < orders.length; id += 2) {
      // Concurrent reads change which connections the pool uses next.
      await Promise.all(orders.slice(0, 2 + (id % 7)).map(() => Order.findOne()));
      const pair = await Order.find({ _id: [id, id + 1] });
      const errorCode = await RUNNERS.withTransaction(connection, async (session) => {
        const results = await Promise.allSettled(pair.map((/** @type {any} */ order) => order.set({ state: "paid" }).save({ session })));
        for (const result of results) if (result.status === "rejected") throw result.reason;
      }).then(
        () => null,
        (error) => error.code,
      );
      errorCodes.add(errorCode);
      assert.equal(await Order.countDocuments({ _id: [id, id + 1], state: "paid" }), errorCode ? 0 : 2, `id=${id}`);
    }
    assert.ok(errorCodes.has(251) || errorCodes.has(112), "a transaction has reached both fronts");
  });
});

test("a client whose sessions share a read concern continues after an interrupted transaction", async (context) => {
  const dbName = await createDatabase(connectClient(context, "us-east"), "us-east");
  await useModels(await startProxy(context), { dbName, readConcernLevel: "majority" }, [], async (connection, _, Order) => {
    const interruptedTransaction = connection.transaction(async (session) => {
      await Order.create([{ _id: 0 }], { session });
      await connection.collection("reset").findOne({}, { session });
    });
    await assert.rejects(interruptedTransaction, { code: 112 });
    for (const _id of [1, 2, 3]) await connection.transaction((session) => Order.create([{ _id }], { session }));
    assert.deepEqual(await Order.distinct("_id"), [1, 2, 3]);
  });
});

test("a read concern that sessions share passes no mark to a new session", async (context) => {
  const dbName = await createDatabase(connectClient(context, "us-east"), "us-east");
  await useModels(regions["us-east"].uri, { dbName, readConcernLevel: "majority" }, [], async (connection, _, Order) => {
    /** @type {(session: Session, _id: number) => Promise<unknown>} */
    const createOrder = (session, _id) => Order.create([{ _id }], { session });
    for (let _id = 1; _id <= 20; _id++) {
      const abortedSession = await connection.startSession();
      abortedSession.startTransaction();
      await createOrder(abortedSession, -_id);
      await abortedSession.abortTransaction();
      // Either request stores the session's mark in the read concern.
      if (_id % 2) await Order.findOne().session(abortedSession);
      else await assert.rejects(abortedSession.withTransaction(() => createOrder(abortedSession, -_id)), { code: 112 });
      await abortedSession.endSession();

      const session = await connection.startSession();
      session.startTransaction();
      await createOrder(session, _id);
      await session.commitTransaction();
      await session.endSession();
    }
    assert.deepEqual([await Order.countDocuments({ _id: { $gt: 0 } }), await Order.countDocuments()], [20, 20]);
  });
});

/**
 * Each program raises the stock's count by 1, and gives the order `id` the state `paid`, or claims another one.
 * @type {Record<string, (Stock: any, Order: any, session: Session, id: number) => Promise<unknown>>}
 */
const CORRECT_PROGRAMS = {
  async loadAndSave(Stock, Order, session, id) {
    const stock = await Stock.findById(1).session(session);
    await stock.set({ count: stock.count + 1 }).save();
    await (await Order.findById(id).session(session)).set({ state: "paid" }).save();
  },
  async writeBeforeContendedRead(Stock, Order, session, id) {
    await new Order({ _id: -id, state: "paid" }).save({ session });
    const stock = await Stock.findById(1).session(session);
    await stock.set({ count: stock.count + 1 }).save();
  },
  async workQueue(Stock, Order, session) {
    await (await Order.findOne({ state: "new" }).session(session)).set({ state: "paid" }).save();
    await Stock.updateOne({ _id: 1 }, { $inc: { count: 1 } }, { session });
  },
  async incrementAfterContendedRead(Stock, Order, session, id) {
    const stock = await Stock.findById(1).session(session);
    await Order.updateOne({ _id: id }, { state: "paid", $inc: { total: 5 } }, { session });
    await Order.updateOne({ _id: -id }, { $inc: { total: -5 } }, { session, upsert: true });
    await stock.set({ count: stock.count + 1 }).save();
  },
  async onlyUpdates(Stock, Order, session, id) {
    await Stock.updateOne({ _id: 1 }, { $inc: { count: 1 } }, { session });
    await Order.updateOne({ _id: id }, { state: "paid", $push: { tags: "d" }, $inc: { __v: 1 } }, { session });
  },
  async arrayOfSharedDocument(Stock, Order, session, id) {
    const sharedOrder = await Order.findById(1).session(session);
    sharedOrder.tags.unshift(...(sharedOrder.tags.length % 2 ? ["d"] : ["d", "e"]));
    await sharedOrder.save();
    await CORRECT_PROGRAMS.onlyUpdates(Stock, Order, session, id);
  },
  async parallelSaves(Stock, Order, session, id) {
    const [stock, order] = await Promise.all([Stock.findById(1).session(session), Order.findById(id).session(session)]);
    const results = await Promise.allSettled([stock.set({ count: stock.count + 1 }).save(), order.set({ state: "paid" }).save()]);
    for (const result of results) if (result.status === "rejected") throw result.reason;
  },
  async lookup(Stock, Order, session, id) {
    const $lookup = { from: "orders", pipeline: [{ $match: { _id: id } }], as: "orders" };
    const [{ count, orders }] = await Stock.aggregate([{ $lookup }]).session(session);
    await Stock.updateOne({ _id: 1 }, { count: count + 1 }, { session });
    const order = Order.hydrate(orders[0]).set({ state: "paid" });
    order.tags.push("d");
    await Order.bulkSave([order], { session });
  },
  async arraysOfInsertedAndReturnedDocuments(Stock, Order, session, id) {
    const stock = await Stock.findById(1).session(session);
    await stock.set({ count: stock.count + 1 }).save();
    const insertedOrder = await new Order({ _id: -id }).save({ session });
    const returnedOrder = await Order.findByIdAndUpdate(id, { state: "paid" }, { session });
    for (const order of [insertedOrder, returnedOrder]) order.tags.push("d", "e");
    await Order.bulkSave([insertedOrder, returnedOrder], { session });
  },
  async outsideDocumentAfterContendedWrite(Stock, Order, session, id) {
    const [stock, order] = [await Stock.findById(1).session(session), await Order.findById(id).session(null)];
    await stock.set({ count: stock.count + 1 }).save();
    await order.set({ state: "paid" }).save({ session });
  },
};

for (const [name, runProgram] of Object.entries(CORRECT_PROGRAMS)) {
  test(`contending transactions commit: ${name}`, async (context) => {
    const dbName = await createDatabase(connectClient(context, "us-east"), "us-east");
    const orders = Array.from({ length: 96 }, (_, index) => ({ ...INITIAL_ORDER, _id: index + 1 }));
    await useModels(regions["us-east"].uri, { dbName }, orders, async (connection, Stock, Order) => {
      const runners = Object.values(RUNNERS);
      let commitCount = 0;
      /** @param {Runner} runTransaction */
      const runWorker = async (runTransaction) => {
        for (let order; (order = orders.pop()); ) {
          const id = order._id;
          let startTimeMs = 0;
          try {
            await runTransaction(connection, (session) => {
              startTimeMs = performance.now();
              return runProgram(Stock, Order, session, id);
            });
            commitCount++;
          } catch (error) {
            // Only an attempt that has outlasted its priority may have a conflict.
            const isConflict = error instanceof mongoose.mongo.MongoServerError && error.code === 112;
            if (!isConflict || performance.now() - startTimeMs < PRIORITY_TIMEOUT_MS) throw error;
          }
        }
      };
      await Promise.all(Array.from({ length: 8 }, (_, index) => runWorker(runners[index % runners.length])));
      const storedCounts = [(await Stock.findById(1)).count, await Order.countDocuments({ state: "paid" })];
      assert.deepEqual(storedCounts, [commitCount, commitCount]);
      // One pause of this process can cost each worker a transaction.
      assert.ok(commitCount >= (process.env.REQUIRES_ALL_COMMITS ? 96 : 88), `commitCount=${commitCount}`);
    });
  });
}
