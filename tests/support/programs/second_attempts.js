// Runs one transaction of second_attempts.py, and prints its report.
const [uri, optionsText] = process.argv.slice(2);
const { scenario, hasConflict, packageName } = JSON.parse(optionsText);
const mongoose = require(packageName);

async function runTransaction() {
  const connection = await mongoose.createConnection(uri, { dbName: "user_a" }).asPromise();
  const Stock = connection.model("Stock", new mongoose.Schema({ count: Number }));
  const Order = connection.model("Order", new mongoose.Schema({ history: [String] }));
  await Promise.all([Stock.init(), Order.init()]);
  await Promise.all([Stock.create({ count: 10 }), Order.create({ history: ["created", "paid"] })]);
  const order = await Order.findOne();
  let attemptCount = 0;
  let errorCode = null;
  const reserveItem = async (session) => {
    attemptCount += 1;
    const stock = await Stock.findOne().session(session);
    if (hasConflict && attemptCount === 1) await Stock.updateOne({}, { count: 5 });
    await stock.set({ count: stock.count - 1 }).save({ session });
    if (scenario === "pushAfterRead") {
      const paidOrders = await Order.find({ history: "paid" }).session(session);
      if (paidOrders.length > 0) order.history.push("reserved");
    } else {
      order.history.pop();
      if (scenario === "popAndUnshift") order.history.unshift("reserved");
    }
    return scenario === "popBeforeBulkSave" ? Order.bulkSave([order], { session }) : order.save({ session });
  };
  await connection.transaction(reserveItem).catch((error) => (errorCode = error.code ?? error.message));
  console.log(JSON.stringify({ errorCode, attemptCount, history: (await Order.findOne().lean()).history }));
  await connection.close();
}

runTransaction();
