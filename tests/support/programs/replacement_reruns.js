// Runs one transaction of replacement_reruns.py, and prints its report.
const mongoose = require("mongoose");
const [uri, optionsText] = process.argv.slice(2);
const { loadMethod, conflictCount, saveCount, editedStockCount, hasPull } = JSON.parse(optionsText);

async function runTransaction() {
  const connection = await mongoose.createConnection(uri, { dbName: "user_a" }).asPromise();
  const Stock = connection.model("Stock", new mongoose.Schema({ count: Number, orderId: "ObjectId" }));
  const Order = connection.model("Order", new mongoose.Schema({ history: [{ name: String }] }));
  await Promise.all([Stock.init(), Order.init()]);
  const { _id } = await Order.create({ history: [{ name: "created" }] });
  await Stock.create({ count: 0, orderId: _id });
  const outsideOrder = await Order.findById(_id);
  const pulledId = outsideOrder.history[0]._id;
  const loadOrder = async (session) => {
    if (loadMethod === "outside") return outsideOrder;
    if (loadMethod !== "lookup") return Order.findById(_id).session(session);
    const $lookup = { from: "orders", localField: "orderId", foreignField: "_id", as: "orders" };
    const [{ orders }] = await Stock.aggregate([{ $lookup }]).session(session);
    return Order.hydrate(orders[0]);
  };
  let attemptCount = 0;
  let errorCode = null;
  const reserveItem = async (session) => {
    const stock = await Stock.findOne().session(session);
    if (++attemptCount <= conflictCount) await Stock.updateOne({}, { $inc: { count: 1 } });
    const order = await loadOrder(session);
    if (stock.count === editedStockCount) order.history[0].name = "edited";
    if (hasPull) {
      if (order.history.id(pulledId)) order.history.pull(pulledId);
      await order.save({ session });
    }
    for (let index = 0; index < saveCount; index++) {
      order.history.push({ name: "reserved" });
      await order.save({ session });
    }
    await stock.set({ count: stock.count + 100 }).save({ session });
  };
  await connection.transaction(reserveItem).catch((error) => (errorCode = error.code ?? error.message));
  const { history } = await Order.findById(_id).lean();
  console.log(JSON.stringify({ errorCode, attemptCount, values: history.map((event) => event.name) }));
  await connection.close();
}

runTransaction();
