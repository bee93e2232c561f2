// Usage: node applications.js URI DATABASE SCENARIO HAS_CONFLICT. Prints the outcome as JSON.
const { MongoClient } = require("mongodb");

const [uri, databaseName, scenario, conflictArgument] = process.argv.slice(2);
const MAX_ATTEMPT_COUNT = 3;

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
async function payWithMikroOrm(writeConcurrently, isRetryable) {
  const { EntitySchema, MikroORM } = require("@mikro-orm/mongodb");
  const properties = { _id: { type: "string", primary: true }, status: { type: "string" } };
  const Order = new EntitySchema({ name: "Order", collection: "orders", properties });
  const orm = await MikroORM.init({ entities: [Order], clientUrl: uri, dbName: databaseName });
  const requestManager = orm.em.fork();
  const payOrder = async (manager) => {
    const order = await manager.findOneOrFail(Order, "order");
    await writeConcurrently();
    order.status = "paid";
  };
  const outcome = await retryTransaction(() => requestManager.transactional(payOrder), isRetryable);
  await orm.close();
  return outcome;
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
    coreApi: () => payWithCoreApi(client, orders, writeConcurrently),
  };
  const outcome = await scenarios[scenario]();
  console.log(JSON.stringify({ ...outcome, status: (await orders.findOne()).status }));
  await client.close();
}

runScenario();
