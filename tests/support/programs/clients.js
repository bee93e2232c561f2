// Runs one Mongoose transaction whose document is loaded and changed before the callback. See clients.py.
const mongoose = require("mongoose");

const [uri, optionsText] = process.argv.slice(2);
const { scenario, hasConflict } = JSON.parse(optionsText);

async function runScenario() {
  const connection = await mongoose.createConnection(uri, { dbName: "user_a" }).asPromise();
  const Stock = connection.model("Stock", new mongoose.Schema({ count: Number }));
  const Order = connection.model("Order", new mongoose.Schema({ history: [String], total: Number }));
  await Promise.all([Stock.init(), Order.init()]);
  await Stock.create({ count: 10 });
  await Order.create({ history: [], total: 0 });
  const order = await Order.findOne();
  const changeOrder = (step, amount) => (scenario === "push" ? order.history.push(step) : order.$inc("total", amount));
  changeOrder("paid", 100);
  let attemptCount = 0;
  let errorCode = null;
  const reserveItem = async (session) => {
    attemptCount += 1;
    const stock = await Stock.findOne().session(session);
    if (hasConflict && attemptCount === 1) await Stock.updateOne({}, { $inc: { count: 5 } });
    stock.count -= 1;
    await stock.save({ session });
    changeOrder("reserved", 5);
    await order.save({ session });
  };
  await connection
    .getClient()
    .withSession((session) => session.withTransaction(reserveItem))
    .catch((error) => (errorCode = error.code ?? error.message));
  const { history, total } = await Order.findOne().lean();
  console.log(JSON.stringify({ errorCode, attemptCount, history, total }));
  await connection.close();
}

runScenario();
