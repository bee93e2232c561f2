// Usage: node applications.js URI DATABASE SCENARIO HAS_CONFLICT. Prints the outcome as JSON.
const { setTimeout: sleep } = require("node:timers/promises");
const { MongoClient } = require("mongodb");

const [uri, databaseName, scenario, conflictArgument] = process.argv.slice(2);
const MAX_ATTEMPT_COUNT = 3;
// Longer than the 250 ms for which an idle transaction keeps its priority.
const STALL_DURATION_MS = 1000;

/** Returns the outcome of `runAttempt`, which is repeated after each error that satisfies `isRetryable`. */
async function retryTransaction(runAttempt, isRetryable) {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      await runAttempt();
      return { attemptCount, error: null };
    } catch (error) {
      if (attemptCount === MAX_ATTEMPT_COUNT || !isRetryable(error)) return { attemptCount, error: error.message };
    }
  }
}

function isTransient(error) {
  return error.errorLabelSet?.has("TransientTransactionError");
}

/** Loads and changes the order inside the callback, with one entity manager per request. */
async function payWithMikroOrm(writeConcurrently, isRetryable, stallsAfterWrite = false) {
  const { EntitySchema, MikroORM } = require("@mikro-orm/mongodb");
  const properties = { _id: { type: "string", primary: true }, status: { type: "string" } };
  const Order = new EntitySchema({ name: "Order", collection: "orders", properties });
  const orm = await MikroORM.init({ entities: [Order], clientUrl: uri, dbName: databaseName });
  const requestManager = orm.em.fork();
  const concurrentWrites = [];
  const payOrder = async (manager) => {
    const order = await manager.findOneOrFail(Order, "order");
    if (!stallsAfterWrite) await writeConcurrently();
    order.status = "paid";
    if (stallsAfterWrite) {
      await manager.flush();
      // Not awaited: with locks, the concurrent write would wait for this transaction.
      concurrentWrites.push(writeConcurrently());
      await sleep(STALL_DURATION_MS);
    }
  };
  const outcome = await retryTransaction(() => requestManager.transactional(payOrder), isRetryable);
  await Promise.all(concurrentWrites);
  await orm.close();
  return outcome;
}

/** Increments an account from outside the callback before the first write, and saves it after that write. */
async function payWithMongoose(writeConcurrently) {
  const { Schema, createConnection } = require("mongoose");
  const connection = await createConnection(uri, { dbName: databaseName }).asPromise();
  const Order = connection.model("Order", new Schema({ _id: String, status: String, note: String }));
  const Account = connection.model("Account", new Schema({ paymentCount: Number }));
  await Promise.all([Order.init(), Account.init()]);
  const account = await Account.create({ paymentCount: 0 });
  const session = await connection.startSession();
  const payOrder = async () => {
    const order = await Order.findById("order").session(session);
    await writeConcurrently();
    account.$inc("paymentCount", 1);
    await order.set({ status: "paid" }).save();
    await account.save({ session });
  };
  const outcome = await retryTransaction(() => session.withTransaction(payOrder), isTransient);
  const { paymentCount } = await Account.findOne().lean();
  await connection.close();
  return { ...outcome, paymentCount };
}

/** Uses the core API, with the commit inside the `try` block whose handler aborts. */
async function payWithCoreApi(client, orders, writeConcurrently) {
  const payOrder = async (session) => {
    session.startTransaction();
    try {
      await orders.findOne({ _id: "order" }, { session });
      await writeConcurrently();
      await orders.updateOne({ _id: "order" }, { $set: { status: "paid" } }, { session });
      await session.commitTransaction();
    } catch (error) {
      await session.abortTransaction();
      throw error;
    }
  };
  return retryTransaction(() => client.withSession(payOrder), isTransient);
}

async function runScenario() {
  const client = new MongoClient(uri);
  const orders = client.db(databaseName).collection("orders");
  await orders.insertOne({ _id: "order", status: "new" });
  let isConflictPending = conflictArgument === "true";
  const writeConcurrently = async () => {
    if (isConflictPending) await orders.updateOne({ _id: "order" }, { $set: { note: "changed" } });
    isConflictPending = false;
  };
  const scenarios = {
    mikroOrmAnyError: () => payWithMikroOrm(writeConcurrently, () => true),
    mikroOrmTransientError: () => payWithMikroOrm(writeConcurrently, isTransient),
    mikroOrmStall: () => payWithMikroOrm(writeConcurrently, () => true, true),
    mongooseIncrement: () => payWithMongoose(writeConcurrently),
    coreApi: () => payWithCoreApi(client, orders, writeConcurrently),
  };
  const outcome = await scenarios[scenario]();
  console.log(JSON.stringify({ ...outcome, status: (await orders.findOne()).status }));
  await client.close();
}

runScenario();
