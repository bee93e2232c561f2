// Runs one scenario of false_verdicts.py, and prints its report.
const { setTimeout: sleep } = require("node:timers/promises");

const [uri, optionsText] = process.argv.slice(2);
const { scenario, hasTrigger, packageName } = JSON.parse(optionsText);
const mongoose = require(packageName);

async function runTransaction(connection) {
  const Stock = connection.model("Stock", new mongoose.Schema({ count: Number }));
  const Order = connection.model("Order", new mongoose.Schema({ history: [String] }));
  await Promise.all([Stock.init(), Order.init()]);
  await Promise.all([Stock.create({ count: 10 }), Order.create({})]);
  const order = await Order.findOne();
  if (scenario === "bulkSave") order.history.push("paid");
  let attemptCount = 0;
  const reserveItems = async (session) => {
    attemptCount += 1;
    const stock = await Stock.findOne().session(session);
    if (hasTrigger && attemptCount === 1) await Stock.updateOne({}, { count: 5 });
    await stock.set({ count: stock.count - 1 }).save({ session });
    if (scenario === "bulkSave") {
      order.history.push("reserved");
      return Order.bulkSave([order], { session });
    }
    order.init(await Order.findOne().session(session).lean());
    order.history.push(...(stock.count > 5 ? ["reserved"] : ["reserved", "reordered"]));
    return order.save({ session });
  };
  const transaction =
    scenario === "bulkSave"
      ? connection.getClient().withSession((session) => session.withTransaction(reserveItems))
      : connection.transaction(reserveItems);
  let errorCode = null;
  await transaction.catch((error) => (errorCode = error.code ?? error.message));
  return { errorCode, attemptCount, history: (await Order.findOne().lean()).history };
}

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
    await sleep(hasTrigger && index === 3 ? 1500 : 20);
  }
  return errorCodes;
}

async function runScenario() {
  const connection = await mongoose.createConnection(uri, { dbName: "user_a", maxIdleTimeMS: 1000 }).asPromise();
  const report = await (scenario === "writePairs" ? runWritePairs(connection.getClient()) : runTransaction(connection));
  console.log(JSON.stringify(report));
  await connection.close();
}

runScenario();
