// Runs one transaction of later_saves.py, and prints its report.
const [uri, optionsText] = process.argv.slice(2);
const { scenario, hasConflict, packageName } = JSON.parse(optionsText);
const mongoose = require(packageName);

const SCENARIOS = {
  async popInSecondSave(order, session) {
    await order.set({ state: "reserved" }).save({ session });
    order.history.pop();
    await order.save({ session });
  },
  async popInSecondSaveAfterRead(order, session) {
    await order.constructor.find().session(session);
    await SCENARIOS.popInSecondSave(order, session);
  },
  async pushToNestedArray(order, session) {
    order.items[0].notes.push("reserved");
    await order.save({ session });
  },
  async setElementBeforePush(order, session) {
    order.history.set(0, "edited");
    await order.constructor.bulkSave([order], { session });
    order.history.push("reserved");
    await order.constructor.bulkSave([order], { session });
  },
};

async function runTransaction() {
  const connection = await mongoose.createConnection(uri, { dbName: "user_a" }).asPromise();
  const Stock = connection.model("Stock", new mongoose.Schema({ count: Number }));
  const orderSchema = new mongoose.Schema({ state: String, history: [String], items: [{ notes: [String] }] });
  const Order = connection.model("Order", orderSchema);
  await Promise.all([Stock.init(), Order.init()]);
  await Stock.create({ count: 10 });
  const { _id } = await Order.create({ history: ["created", "paid"], items: [{ notes: [] }] });
  const order = await Order.findById(_id);
  if (scenario === "pushToNestedArray") order.items.push({ notes: [] });
  let attemptCount = 0;
  let errorCode = null;
  const reserveItem = async (session) => {
    attemptCount += 1;
    const stock = await Stock.findOne().session(session);
    if (hasConflict && attemptCount === 1) await Stock.updateOne({}, { $inc: { count: 5 } });
    await stock.set({ count: stock.count - 1 }).save({ session });
    await SCENARIOS[scenario](order, session);
  };
  await connection.transaction(reserveItem).catch((error) => (errorCode = error.code ?? error.message));
  const { history, items } = await Order.findById(_id).lean();
  console.log(JSON.stringify({ errorCode, attemptCount, values: [...history, ...items[0].notes] }));
  await connection.close();
}

runTransaction();
