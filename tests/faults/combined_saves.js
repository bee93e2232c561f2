// Runs one transaction of combined_saves.py, and prints its report.
const [uri, optionsText] = process.argv.slice(2);
const { scenario, hasConflict, packageName } = JSON.parse(optionsText);
const mongoose = require(packageName);

const SCENARIOS = {
  async editBeforeTwoPushes(order, session) {
    order.history[0].name = "edited";
    order.history.push({ name: "reserved" });
    await order.save({ session });
    order.history.push({ name: "shipped" });
    await order.save({ session });
  },
  async popAfterEarlierPop(order, session) {
    await order.save({ session });
    order.history.pop();
    await order.save({ session });
  },
  async editAfterUnchangedSave(order, session) {
    await order.save({ session });
    order.history[0].name = "edited";
    order.history.push({ name: "reserved" });
    await order.save({ session });
  },
};

async function runTransaction() {
  const connection = await mongoose.createConnection(uri, { dbName: "user_a" }).asPromise();
  const Stock = connection.model("Stock", new mongoose.Schema({ count: Number }));
  const Order = connection.model("Order", new mongoose.Schema({ history: [{ name: String }] }));
  await Promise.all([Stock.init(), Order.init()]);
  await Stock.create({ count: 10 });
  const { _id } = await Order.create({ history: ["created", "paid", "packed"].map((name) => ({ name })) });
  const order = await Order.findById(_id);
  if (scenario === "popAfterEarlierPop") order.history.pop();
  let attemptCount = 0;
  let errorCode = null;
  const reserveItem = async (session) => {
    attemptCount += 1;
    const stock = await Stock.findOne().session(session);
    if (hasConflict && attemptCount === 1) await Stock.updateOne({}, { $inc: { count: 5 } });
    await stock.set({ count: stock.count - 1 }).save({ session });
    await SCENARIOS[scenario](order, session);
  };
  const transaction =
    scenario === "editBeforeTwoPushes"
      ? connection.getClient().withSession((session) => session.withTransaction(reserveItem))
      : connection.transaction(reserveItem);
  await transaction.catch((error) => (errorCode = error.code ?? error.message));
  const { history } = await Order.findById(_id).lean();
  console.log(JSON.stringify({ errorCode, attemptCount, values: history.map((event) => event.name) }));
  await connection.close();
}

runTransaction();
