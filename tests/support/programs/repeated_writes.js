// Runs one scenario of repeated_writes.py, and prints its report.
const { setTimeout: sleep } = require("node:timers/promises");
const mongoose = require("mongoose");

const [uri, optionsText] = process.argv.slice(2);
const { scenario, hasConflict, siblingDatabase, siblingDelayMs } = JSON.parse(optionsText);

async function runTransaction(connection) {
  const Stock = connection.model("Stock", new mongoose.Schema({ count: Number }));
  const Order = connection.model("Order", new mongoose.Schema({ _id: Number, history: [String], total: Number }));
  await Promise.all([Stock.init(), Order.init()]);
  await Stock.create({ count: 10 });
  const _id = scenario === "int64Id" ? mongoose.mongo.Long.fromNumber(1) : 1;
  await Order.collection.insertOne({ _id, history: [], total: 0, __v: 0 });
  let order = await Order.findOne({}, scenario.startsWith("projection") ? "history" : "");
  if (scenario === "projection") order.history.push("paid");
  let attemptCount = 0;
  let errorCode = null;
  const reserveItems = async (session) => {
    attemptCount += 1;
    const stock = await Stock.findOne().session(session);
    if (hasConflict && attemptCount === 1) await Stock.updateOne({}, { count: 5 });
    const mayPushTwo = ["int64Id", "versionedUpdate", "versionFirstUpdate"].includes(scenario);
    const steps = mayPushTwo && stock.count > 5 ? ["reserved", "reserved"] : ["reserved"];
    stock.count -= steps.length;
    await stock.save({ session });
    if (scenario === "versionedUpdate") {
      return Order.updateOne({ _id }, { $push: { history: { $each: steps } }, $inc: { __v: 1 } }, { session });
    }
    if (scenario === "versionFirstUpdate") {
      return Order.updateOne({ _id }, { $inc: { __v: 1 }, $push: { history: { $each: steps } } }, { session });
    }
    if (scenario === "projectionAndUpdate") {
      const $each = stock.count > 5 ? ["paid", "reserved"] : ["reserved"];
      return Order.updateOne({ _id }, { $push: { history: { $each } } }, { session });
    }
    if (scenario === "connectionIncrement") return order.$inc("total", 5).save({ session });
    if (scenario === "int64Id") order = await Order.findOne().session(session);
    order.history.push(...steps);
    return order.save({ session });
  };
  const transaction =
    scenario.startsWith("connection")
      ? connection.transaction(reserveItems)
      : connection.getClient().withSession((session) => session.withTransaction(reserveItems));
  await transaction.catch((error) => (errorCode = error.code ?? error.message));
  const { history, total } = await Order.findOne().lean();
  return { errorCode, attemptCount, history, total };
}

async function runSiblingWrites(client) {
  const session = client.startSession();
  const incrementCount = (database, comment) =>
    client
      .db(database)
      .collection("counters")
      .updateOne({ _id: comment }, { $inc: { count: 1 } }, { session, comment, upsert: true })
      .then(
        () => "ok",
        (error) => error.code ?? error.message,
      );
  const sibling = sleep(siblingDelayMs).then(() => incrementCount(siblingDatabase, "sibling"));
  return Promise.all([incrementCount("user_a", "first"), sibling]);
}

async function runScenario() {
  const connection = await mongoose.createConnection(uri, { dbName: "user_a" }).asPromise();
  const report = await (scenario === "siblings" ? runSiblingWrites(connection.getClient()) : runTransaction(connection));
  console.log(JSON.stringify(report));
  await connection.close();
}

runScenario();
